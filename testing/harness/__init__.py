"""The lab wrapper and the LDAP connection of the audit and the known issues."""
