package dev.ratchet.schema;

/**
 * The built-in attribute types, as a table that loads in a few milliseconds.
 *
 * <p>A line holds names, an OID (see {@link StandardSchema#oid}) and then either {@code ^supertype}
 * or a syntax and an equality rule ({@code -} for none; {@code =} for the syntax's usual one).
 * Flags follow: single-valued (1), substring rule (*), ordering rule (o), operational (+), set by
 * the server only (r), DNs of a past moment, which follow no rename (d).
 *
 * <p>A type's position is its ID on disk: add at the end, and never remove or reorder.
 */
final class StandardTypes {
  static final String TABLE =
      """
      objectClass X0 OID =
      name X41 DIRECTORY_STRING = *
      cn,commonName X3 ^name
      sn,surname X4 ^name
      uid,userid C1 DIRECTORY_STRING = *
      ou,organizationalUnitName X11 ^name
      dc,domainComponent C25 IA5_STRING = 1*
      o,organizationName X10 ^name
      givenName,gn X42 ^name
      displayName N3.1.241 DIRECTORY_STRING = 1*
      mail,rfc822Mailbox C3 IA5_STRING = *
      userPassword X35 OCTET_STRING =
      description X13 DIRECTORY_STRING = *
      distinguishedName X49 DN =
      member X31 ^distinguishedName
      uniqueMember X50 NAME_AND_UID =
      memberUid P1.12 IA5_STRING CASE_EXACT_IA5 *
      memberOf 1.2.840.113556.1.2.102 DN = +r
      uidNumber P1.0 INTEGER = 1o
      gidNumber P1.1 INTEGER = 1o
      gecos P1.2 DIRECTORY_STRING = 1*
      homeDirectory P1.3 IA5_STRING CASE_EXACT_IA5 1
      loginShell P1.4 IA5_STRING CASE_EXACT_IA5 1
      sshPublicKey 1.3.6.1.4.1.24552.500.1.1.1.13 OCTET_STRING =
      telephoneNumber X20 TELEPHONE = *
      title X12 ^name
      employeeNumber N3.1.3 DIRECTORY_STRING = 1*
      employeeType N3.1.4 DIRECTORY_STRING = *
      departmentNumber N3.1.2 DIRECTORY_STRING = *
      l,localityName X7 ^name
      serialNumber X5 PRINTABLE_STRING = *
      owner X32 ^distinguishedName
      manager C10 DN =
      macAddress P1.22 IA5_STRING =
      ipHostNumber P1.19 IA5_STRING =
      entryUUID 1.3.6.1.1.16.4 UUID = 1o+r
      objectSid 1.2.840.113556.1.4.146 DIRECTORY_STRING = 1+r
      uSNChanged 1.2.840.113556.1.2.120 INTEGER = 1o+r
      createTimestamp 2.5.18.1 TIME = 1o+r
      modifyTimestamp 2.5.18.2 TIME = 1o+r
      creatorsName 2.5.18.3 DN = 1+r
      modifiersName 2.5.18.4 DN = 1+r
      hasSubordinates 2.5.18.9 BOOLEAN = 1+r
      numSubordinates 1.3.6.1.4.1.453.16.2.103 INTEGER = 1o+r
      subschemaSubentry 2.5.18.10 DN = 1+r
      structuralObjectClass 2.5.21.9 OID = 1+r
      entryDN 1.3.6.1.1.20 DN = 1+r
      pwdChangedTime W1.16 TIME = 1o+r
      pwdAccountLockedTime W1.17 TIME = 1o+
      pwdFailureTime W1.19 TIME = o+r
      pwdHistory W1.20 OCTET_STRING = +r
      pwdGraceUseTime W1.21 TIME = +r
      pwdReset W1.22 BOOLEAN = 1+
      pwdPolicySubentry W1.23 DN = 1+
      nsAccountLock N3.1.610 DIRECTORY_STRING = 1+
      pwdAttribute W1.1 OID =
      pwdMinAge W1.2 INTEGER = 1o
      pwdMaxAge W1.3 INTEGER = 1o
      pwdInHistory W1.4 INTEGER = 1o
      pwdCheckQuality W1.5 INTEGER = 1o
      pwdMinLength W1.6 INTEGER = 1o
      pwdExpireWarning W1.7 INTEGER = 1o
      pwdGraceAuthNLimit W1.8 INTEGER = 1o
      pwdLockout W1.9 BOOLEAN = 1
      pwdLockoutDuration W1.10 INTEGER = 1o
      pwdMaxFailure W1.11 INTEGER = 1o
      pwdFailureCountInterval W1.12 INTEGER = 1o
      pwdMustChange W1.13 BOOLEAN = 1
      pwdAllowUserChange W1.14 BOOLEAN = 1
      pwdSafeModify W1.15 BOOLEAN = 1
      shadowLastChange P1.5 INTEGER = 1o
      shadowMin P1.6 INTEGER = 1o
      shadowMax P1.7 INTEGER = 1o
      shadowWarning P1.8 INTEGER = 1o
      shadowInactive P1.9 INTEGER = 1o
      shadowExpire P1.10 INTEGER = 1o
      shadowFlag P1.11 INTEGER = 1
      ratchetRole R2.1 DIRECTORY_STRING = 1
      ratchetScope R2.2 DN =
      ratchetIndex R2.3 DIRECTORY_STRING =
      aliasedObjectName,aliasedEntryName X1 DN = 1
      c,countryName X6 COUNTRY = 1*
      st,stateOrProvinceName X8 ^name
      street,streetAddress X9 DIRECTORY_STRING = *
      searchGuide X14 GUIDE -
      businessCategory X15 DIRECTORY_STRING = *
      postalAddress X16 POSTAL_ADDRESS = *
      postalCode X17 DIRECTORY_STRING = *
      postOfficeBox X18 DIRECTORY_STRING = *
      physicalDeliveryOfficeName X19 DIRECTORY_STRING = *
      telexNumber X21 TELEX -
      teletexTerminalIdentifier X22 TELETEX -
      facsimileTelephoneNumber,fax X23 FAX_NUMBER -
      x121Address X24 NUMERIC_STRING = *
      internationalISDNNumber X25 NUMERIC_STRING = *
      registeredAddress X26 ^postalAddress
      destinationIndicator X27 PRINTABLE_STRING = *
      preferredDeliveryMethod X28 DELIVERY_METHOD - 1
      roleOccupant X33 ^distinguishedName
      seeAlso X34 ^distinguishedName
      userCertificate X36 CERTIFICATE =
      cACertificate X37 CERTIFICATE =
      authorityRevocationList X38 CERTIFICATE_LIST -
      certificateRevocationList X39 CERTIFICATE_LIST -
      crossCertificatePair X40 CERTIFICATE_PAIR -
      initials X43 ^name
      generationQualifier X44 ^name
      x500UniqueIdentifier X45 BIT_STRING =
      dnQualifier X46 PRINTABLE_STRING = *o
      enhancedSearchGuide X47 ENHANCED_GUIDE -
      houseIdentifier X51 DIRECTORY_STRING = *
      pseudonym X65 ^name
      email,emailAddress,pkcs9email 1.2.840.113549.1.9.1 IA5_STRING = *
      labeledURI 1.3.6.1.4.1.250.1.57 DIRECTORY_STRING CASE_EXACT
      textEncodedORAddress C2 DIRECTORY_STRING = *
      info C4 DIRECTORY_STRING = *
      drink,favouriteDrink C5 DIRECTORY_STRING = *
      roomNumber C6 DIRECTORY_STRING = *
      photo C7 FAX -
      userClass C8 DIRECTORY_STRING = *
      host C9 DIRECTORY_STRING = *
      documentIdentifier C11 DIRECTORY_STRING = *
      documentTitle C12 DIRECTORY_STRING = *
      documentVersion C13 DIRECTORY_STRING = *
      documentAuthor C14 DN =
      documentLocation C15 DIRECTORY_STRING = *
      homePhone,homeTelephoneNumber C20 TELEPHONE = *
      secretary C21 DN =
      associatedDomain C37 IA5_STRING = *
      associatedName C38 DN =
      homePostalAddress C39 POSTAL_ADDRESS = *
      personalTitle C40 DIRECTORY_STRING = *
      mobile,mobileTelephoneNumber C41 TELEPHONE = *
      pager,pagerTelephoneNumber C42 TELEPHONE = *
      co,friendlyCountryName C43 DIRECTORY_STRING = *
      uniqueIdentifier C44 DIRECTORY_STRING =
      organizationalStatus C45 DIRECTORY_STRING = *
      buildingName C48 DIRECTORY_STRING = *
      audio C55 AUDIO -
      documentPublisher C56 DIRECTORY_STRING = *
      jpegPhoto C60 JPEG -
      carLicense N3.1.1 DIRECTORY_STRING = *
      preferredLanguage N3.1.39 DIRECTORY_STRING = 1*
      userSMIMECertificate N3.1.40 BINARY -
      userPKCS12 N3.1.216 BINARY -
      memberNisNetgroup P1.13 IA5_STRING CASE_EXACT_IA5 *
      nisNetgroupTriple P1.14 IA5_STRING = *
      ipServicePort P1.15 INTEGER = 1
      ipServiceProtocol P1.16 ^name
      ipProtocolNumber P1.17 INTEGER = 1
      oncRpcNumber P1.18 INTEGER = 1
      ipNetworkNumber P1.20 IA5_STRING = 1
      ipNetmaskNumber P1.21 IA5_STRING = 1
      bootParameter P1.23 IA5_STRING CASE_EXACT_IA5
      bootFile P1.24 IA5_STRING CASE_EXACT_IA5
      nisMapName P1.26 ^name
      nisMapEntry P1.27 IA5_STRING CASE_EXACT_IA5 1*
      nisPublicKey P1.28 OCTET_STRING = 1
      nisSecretKey P1.29 OCTET_STRING = 1
      nisDomain P1.30 IA5_STRING =
      automountMapName P1.31 DIRECTORY_STRING CASE_EXACT 1
      automountKey P1.32 DIRECTORY_STRING CASE_EXACT 1
      automountInformation P1.33 DIRECTORY_STRING CASE_EXACT 1
      attributeTypes 2.5.21.5 ATTRIBUTE_TYPE DEFINITION +
      objectClasses 2.5.21.6 OBJECT_CLASS DEFINITION +
      matchingRules 2.5.21.4 MATCHING_RULE DEFINITION +r
      ldapSyntaxes 1.3.6.1.4.1.1466.101.120.16 LDAP_SYNTAX DEFINITION +r
      namingContexts 1.3.6.1.4.1.1466.101.120.5 DN = +r
      altServer 1.3.6.1.4.1.1466.101.120.6 IA5_STRING - +r
      supportedExtension 1.3.6.1.4.1.1466.101.120.7 OID = +r
      supportedControl 1.3.6.1.4.1.1466.101.120.13 OID = +r
      supportedSASLMechanisms 1.3.6.1.4.1.1466.101.120.14 DIRECTORY_STRING = +r
      supportedLDAPVersion 1.3.6.1.4.1.1466.101.120.15 INTEGER = +r
      supportedFeatures 1.3.6.1.4.1.4203.1.3.5 OID = +r
      vendorName 1.3.6.1.1.4 IA5_STRING CASE_EXACT_IA5 1+r
      vendorVersion 1.3.6.1.1.5 IA5_STRING CASE_EXACT_IA5 1+r
      defaultNamingContext R2.4 DN = 1+r
      invocationId 1.2.840.113556.1.2.115 UUID = 1+r
      highestCommittedUSN R2.5 INTEGER = 1o+r
      pwdStartTime W1.27 TIME = 1o+
      pwdEndTime W1.28 TIME = 1o+
      ratchetAttribute R2.6 DIRECTORY_STRING =
      ratchetAudience R2.7 DIRECTORY_STRING =
      ratchetFormerReference R2.20 OCTET_STRING = +r
      ratchetPasswordTime R2.30 OCTET_STRING = +r
      ratchetLockoutEnd R2.31 OCTET_STRING = 1+r
      ratchetUnboundMember R2.32 OCTET_STRING = +r
      ratchetBarMark R2.33 OCTET_STRING = 1+r
      ratchetReportLock R2.34 BOOLEAN = 1
      memberURL N3.1.198 ^labeledURI
      ratchetNtHash R2.50 BOOLEAN = 1
      ratchetKerberosStash R2.51 OCTET_STRING = 1
      ratchetOldDirectory R2.52 IA5_STRING =
      ratchetOldAuthority R2.53 OCTET_STRING = 1
      ratchetBannedPassword R2.54 DIRECTORY_STRING =
      ratchetNeedsCode R2.55 BOOLEAN = 1
      ratchetCodeUse R2.56 IA5_STRING = +
      ratchetMaxIdle R2.57 INTEGER = 1o
      ratchetLastSignIn R2.58 TIME = 1o+
      ratchetFollowerCertificate R2.80 OCTET_STRING = 1
      ratchetSourceKey R2.81 OCTET_STRING = 1
      ratchetAuthority R2.60 OCTET_STRING =
      ratchetRevocationList R2.61 OCTET_STRING =
      ratchetCertificateField R2.62 DIRECTORY_STRING = 1
      ratchetKeytab R2.63 OCTET_STRING =
      ratchetMemberEnd R2.64 DIRECTORY_STRING = *
      ratchetOldPasswordPeriod R2.65 INTEGER = 1o
      ratchetIdleSince R2.66 TIME = 1o+
      ratchetCheckAlone R2.70 BOOLEAN = 1
      ratchetPermit R2.82 OCTET_STRING = +r
      ratchetChangeLogCut R2.90 OCTET_STRING = 1+r
      """;

  private StandardTypes() {}
}
