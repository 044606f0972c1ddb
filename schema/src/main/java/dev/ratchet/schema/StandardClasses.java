package dev.ratchet.schema;

/**
 * The built-in object classes. A line holds the name, the OID (see {@link StandardSchema#oid}), the
 * superclass, the kind, and the required and the optional attributes ({@code -} for none, {@code *}
 * for any).
 */
final class StandardClasses {
  static final String TABLE =
      """
      top 2.5.6.0 - ABSTRACT objectClass -
      extensibleObject 1.3.6.1.4.1.1466.101.120.111 top AUXILIARY - *
      alias 2.5.6.1 top STRUCTURAL aliasedObjectName -
      subschema 2.5.20.1 top AUXILIARY - attributeTypes,objectClasses,matchingRules
      subentry 2.5.17.0 top STRUCTURAL cn -
      country 2.5.6.2 top STRUCTURAL c searchGuide,description
      locality 2.5.6.3 top STRUCTURAL - street,seeAlso,searchGuide,st,l,description
      organization 2.5.6.4 top STRUCTURAL o x121Address,registeredAddress,destinationIndicator,\
      preferredDeliveryMethod,telexNumber,teletexTerminalIdentifier,telephoneNumber,\
      internationalISDNNumber,facsimileTelephoneNumber,street,postOfficeBox,postalCode,\
      postalAddress,physicalDeliveryOfficeName,st,l,userPassword,searchGuide,seeAlso,\
      businessCategory,description
      organizationalUnit 2.5.6.5 top STRUCTURAL ou x121Address,registeredAddress,\
      destinationIndicator,preferredDeliveryMethod,telexNumber,teletexTerminalIdentifier,\
      telephoneNumber,internationalISDNNumber,facsimileTelephoneNumber,street,postOfficeBox,\
      postalCode,postalAddress,physicalDeliveryOfficeName,st,l,userPassword,searchGuide,seeAlso,\
      businessCategory,description
      person 2.5.6.6 top STRUCTURAL sn,cn userPassword,telephoneNumber,seeAlso,description
      organizationalPerson 2.5.6.7 person STRUCTURAL - x121Address,registeredAddress,\
      destinationIndicator,preferredDeliveryMethod,telexNumber,teletexTerminalIdentifier,\
      telephoneNumber,internationalISDNNumber,facsimileTelephoneNumber,street,postOfficeBox,\
      postalCode,postalAddress,physicalDeliveryOfficeName,st,l,title,ou
      organizationalRole 2.5.6.8 top STRUCTURAL cn x121Address,registeredAddress,\
      destinationIndicator,preferredDeliveryMethod,telexNumber,teletexTerminalIdentifier,\
      telephoneNumber,internationalISDNNumber,facsimileTelephoneNumber,street,postOfficeBox,\
      postalCode,postalAddress,physicalDeliveryOfficeName,st,l,seeAlso,roleOccupant,ou,\
      description
      groupOfNames 2.5.6.9 top STRUCTURAL member,cn businessCategory,seeAlso,owner,ou,o,\
      description
      residentialPerson 2.5.6.10 person STRUCTURAL l x121Address,registeredAddress,\
      destinationIndicator,preferredDeliveryMethod,telexNumber,teletexTerminalIdentifier,\
      telephoneNumber,internationalISDNNumber,facsimileTelephoneNumber,street,postOfficeBox,\
      postalCode,postalAddress,physicalDeliveryOfficeName,st,l,businessCategory
      applicationProcess 2.5.6.11 top STRUCTURAL cn seeAlso,ou,l,description
      device 2.5.6.14 top STRUCTURAL cn serialNumber,seeAlso,owner,ou,o,l,description
      strongAuthenticationUser 2.5.6.15 top AUXILIARY userCertificate -
      certificationAuthority 2.5.6.16 top AUXILIARY authorityRevocationList,\
      certificateRevocationList,cACertificate crossCertificatePair
      groupOfUniqueNames 2.5.6.17 top STRUCTURAL uniqueMember,cn businessCategory,seeAlso,owner,\
      ou,o,description
      pkiUser 2.5.6.21 top AUXILIARY - userCertificate
      pkiCA 2.5.6.22 top AUXILIARY - authorityRevocationList,certificateRevocationList,\
      cACertificate,crossCertificatePair
      dcObject 1.3.6.1.4.1.1466.344 top AUXILIARY dc -
      uidObject 1.3.6.1.1.3.1 top AUXILIARY uid -
      labeledURIObject 1.3.6.1.4.1.250.3.15 top AUXILIARY - labeledURI
      account 0.9.2342.19200300.100.4.5 top STRUCTURAL uid description,seeAlso,l,o,ou,host
      document 0.9.2342.19200300.100.4.6 top STRUCTURAL documentIdentifier cn,description,\
      seeAlso,l,o,ou,documentTitle,documentVersion,documentAuthor,documentLocation,\
      documentPublisher
      room 0.9.2342.19200300.100.4.7 top STRUCTURAL cn roomNumber,description,seeAlso,\
      telephoneNumber
      documentSeries 0.9.2342.19200300.100.4.9 top STRUCTURAL cn description,l,o,ou,seeAlso,\
      telephoneNumber
      domain 0.9.2342.19200300.100.4.13 top STRUCTURAL dc x121Address,registeredAddress,\
      destinationIndicator,preferredDeliveryMethod,telexNumber,teletexTerminalIdentifier,\
      telephoneNumber,internationalISDNNumber,facsimileTelephoneNumber,street,postOfficeBox,\
      postalCode,postalAddress,physicalDeliveryOfficeName,st,l,userPassword,searchGuide,seeAlso,\
      businessCategory,description,o,associatedName
      rFC822localPart 0.9.2342.19200300.100.4.14 domain STRUCTURAL - cn,sn
      domainRelatedObject 0.9.2342.19200300.100.4.17 top AUXILIARY associatedDomain -
      friendlyCountry 0.9.2342.19200300.100.4.18 country STRUCTURAL co -
      simpleSecurityObject 0.9.2342.19200300.100.4.19 top AUXILIARY userPassword -
      inetOrgPerson N3.2.2 organizationalPerson STRUCTURAL - audio,businessCategory,carLicense,\
      departmentNumber,displayName,employeeNumber,employeeType,givenName,homePhone,\
      homePostalAddress,initials,jpegPhoto,labeledURI,mail,manager,mobile,o,pager,photo,\
      roomNumber,secretary,uid,userCertificate,x500UniqueIdentifier,preferredLanguage,\
      userSMIMECertificate,userPKCS12
      posixAccount P2.0 top AUXILIARY cn,uid,uidNumber,gidNumber,homeDirectory userPassword,\
      loginShell,gecos,description
      shadowAccount P2.1 top AUXILIARY uid userPassword,shadowLastChange,shadowMin,shadowMax,\
      shadowWarning,shadowInactive,shadowExpire,shadowFlag,description
      posixGroup P2.2 top STRUCTURAL cn,gidNumber userPassword,memberUid,description
      ipService P2.3 top STRUCTURAL cn,ipServicePort,ipServiceProtocol description
      ipProtocol P2.4 top STRUCTURAL cn,ipProtocolNumber description
      oncRpc P2.5 top STRUCTURAL cn,oncRpcNumber description
      ipHost P2.6 top AUXILIARY cn,ipHostNumber userPassword,l,description,manager
      ipNetwork P2.7 top STRUCTURAL ipNetworkNumber cn,ipNetmaskNumber,l,description,manager
      nisNetgroup P2.8 top STRUCTURAL cn nisNetgroupTriple,memberNisNetgroup,description
      nisMap P2.9 top STRUCTURAL nisMapName description
      nisObject P2.10 top STRUCTURAL cn,nisMapEntry,nisMapName description
      ieee802Device P2.11 top AUXILIARY - macAddress
      bootableDevice P2.12 top AUXILIARY - bootFile,bootParameter
      nisKeyObject P2.14 top AUXILIARY cn,nisPublicKey,nisSecretKey uidNumber,description
      nisDomainObject P2.15 top AUXILIARY nisDomain -
      automountMap P2.16 top STRUCTURAL automountMapName description
      automount P2.17 top STRUCTURAL automountKey,automountInformation description
      groupOfMembers P2.18 top STRUCTURAL cn businessCategory,seeAlso,owner,ou,o,description,\
      member
      groupOfURLs N3.2.33 top STRUCTURAL cn memberURL,businessCategory,description,o,ou,owner,\
      seeAlso
      ldapPublicKey 1.3.6.1.4.1.24552.500.1.1.2.0 top AUXILIARY - sshPublicKey,uid
      pwdPolicy W2.1 top AUXILIARY pwdAttribute pwdMinAge,pwdMaxAge,pwdInHistory,\
      pwdCheckQuality,pwdMinLength,pwdExpireWarning,pwdGraceAuthNLimit,pwdLockout,\
      pwdLockoutDuration,pwdMaxFailure,pwdFailureCountInterval,pwdMustChange,pwdAllowUserChange,\
      pwdSafeModify
      ratchetContainer R3.1 top STRUCTURAL cn description,ratchetIndex
      ratchetAccessRule R3.2 top STRUCTURAL cn,ratchetRole member,ratchetScope,description,\
      ratchetAttribute
      ratchetPolicy R3.3 top STRUCTURAL cn pwdMaxAge,pwdExpireWarning,pwdGraceAuthNLimit,\
      pwdMinLength,pwdMaxFailure,pwdLockoutDuration,pwdFailureCountInterval,pwdMustChange,\
      pwdInHistory,pwdMinAge,ratchetReportLock,ratchetNtHash,ratchetKerberosStash,\
      ratchetOldDirectory,ratchetOldAuthority,ratchetBannedPassword,ratchetNeedsCode,\
      ratchetMaxIdle,ratchetKeytab,ratchetOldPasswordPeriod,member,description
      ratchetCertificateRule R3.21 top STRUCTURAL cn,ratchetAuthority,ratchetCertificateField \
      ratchetRevocationList,ratchetScope,description
      ratchetTimedGroup R3.22 top AUXILIARY - ratchetMemberEnd
      ratchetReadOnlyServer R3.30 top STRUCTURAL cn,ratchetFollowerCertificate,ratchetSourceKey \
      member,description
      ratchetUniqueRule R3.20 top STRUCTURAL cn,ratchetAttribute ratchetCheckAlone,\
      description
      ratchetAuditRule R3.40 top STRUCTURAL cn ratchetAttribute,ratchetScope,description
      ratchetReadRule R3.4 top STRUCTURAL cn ratchetAttribute,ratchetScope,ratchetAudience,member,\
      description
      """;

  private StandardClasses() {}
}
