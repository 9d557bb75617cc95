// Orders the OpenSSL calls of the library's threads with a fork or an exit of the program.
#pragma once

namespace canopy {

// While one exists, fork and OPENSSL_cleanup on other threads wait. So a child process inherits no
// lock that OpenSSL has taken, of its own or of libc. Guards may be nested. No callback of the
// program may run under one. The library also starts its threads under one: a child that is forked
// while glibc reuses a stack frees that stack's thread-local storage a second time.
class OpenSslGuard {
 public:
  OpenSslGuard();
  ~OpenSslGuard();
  OpenSslGuard(const OpenSslGuard&) = delete;
  OpenSslGuard& operator=(const OpenSslGuard&) = delete;

  // False after OPENSSL_cleanup: no OpenSSL function may be called then.
  bool is_usable() const;
  // Throws ConnectionError unless is_usable.
  void require_usable() const;
  // Frees what the end of this thread would free outside of any guard. Requires is_usable.
  void free_thread_state() const;
};

}  // namespace canopy
