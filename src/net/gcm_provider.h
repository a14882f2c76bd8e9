// An OpenSSL provider of AES-128-GCM, on the VAES code of Intel's IPsec library. OpenSSL 3.0 has only 128-bit code for
// this cipher, which takes over three times as long. See journal/tls-records.md.
#pragma once

namespace wintrail {

// Loads the provider on the first call, and returns the OpenSSL property query that prefers it. Returns null if the
// processor or the build lacks the code, if OpenSSL has its own (from 3.1 on), or if OpenSSL is in FIPS mode.
const char* load_gcm_provider();

}  // namespace wintrail
