# A read-only clone was ready with its original's certificate

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** A balancer sent it clients, and they refused it.
- **Cause:** Its `/ready` did not ask `CertificateWatch`.
- **Fix:** It does, with the servers that have a permit of its enrolment.
- **Test:** `ReadOnlyTest`.
