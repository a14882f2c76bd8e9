#pragma once

#include "net/tls.h"

namespace wintrail {

// In OpenSSL 3.0, a key exchange costs tens of times more with P-384 or P-521 than with X25519 or P-256. This makes
// `context` use the former only if the other side, or the system's OpenSSL configuration, allows neither of the latter.
// It enables no group that the configuration excludes. See journal/tls-handshakes.md.
void prefer_cheap_key_exchange(ssl_ctx_st* context, TlsRole role);

}  // namespace wintrail
