/* The callbacks on POSIX: sockets, OpenSSL's TLS and SHA-256, and files in place of flash. */
#ifndef FEDPACE_HOST_PLATFORM_H
#define FEDPACE_HOST_PLATFORM_H

#include "fedpace.h"

/* The callbacks share one socket and one hash, so a process can use one platform. */
fedpace_platform create_host_platform(void);
/* Makes later connections use TLS and trust the certificates in the file, or exits the process. */
void enable_host_tls(const fedpace_platform *platform, const char *authority_path);
/* Opens or creates the file, or exits the process. */
fedpace_storage open_file_storage(const char *path);
/* Returns true once the bytes written to the result of open_file_storage() survive a power loss. */
bool sync_file_storage(const fedpace_storage *storage);
/* `model_key` is the output of `fedpace model key`. Returns false if it is malformed. */
bool enable_host_signatures(fedpace_platform *platform, const char *model_key);

#endif
