# Revoking a reissued certificate

A certificate gives full control for ten years, and reissuing one left the old one valid.

| Option | Result |
|---|---|
| An X.509 revocation list | It needs the old serial number, but the documented way to reissue is to delete the certificate. |
| A list of the current serial number of each name | A host with an outdated list refuses the new certificate. |
| Comparing `NotBefore` | It depends on the issuing host's clock, and has a resolution of one second. |
| A generation in the subject, and a file with the lowest valid generation of each name (chosen) | Released certificates are generation 0. An outdated file refuses too little, never too much. |

Servers check each request, not each handshake, because pooled connections last for as long as they are used. etcd's
peer dialer has no hook for this check; its listener is ours and has it.
