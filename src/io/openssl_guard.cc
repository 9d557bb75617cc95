#include "io/openssl_guard.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <memory>
#include <shared_mutex>

#include "base/check.h"
#include "io/connection_error.h"

namespace canopy {
namespace {

constinit std::shared_mutex openssl_mutex;
constinit bool is_cleaned_up = false;
constinit thread_local int guard_count = 0;

// A signal handler can call `exit` or `fork` while its own thread has guards.
void lock_exclusively() {
  for (int index = 0; index < guard_count; ++index) openssl_mutex.unlock_shared();
  openssl_mutex.lock();
}

void relock_own_guards() {
  for (int index = 0; index < guard_count; ++index) openssl_mutex.lock_shared();
}

void unlock_exclusively() {
  openssl_mutex.unlock();
  relock_own_guards();
}

// Runs when the library is loaded. So the exit handler of OpenSSL runs after the destructor of a
// global ClusterConnection, which waits for its requests.
[[gnu::constructor]] void register_process_handlers() {
  const auto record_cleanup = [] {
    lock_exclusively();
    is_cleaned_up = true;
    unlock_exclusively();
  };
  // The unlock is for ThreadSanitizer. It does not suffice for glibc, whose lock names its holder
  // by a thread id that does not exist in the child.
  const auto reset_mutex = [] {
    openssl_mutex.unlock();
    std::construct_at(&openssl_mutex);
    relock_own_guards();
  };
  const int error = pthread_atfork(lock_exclusively, unlock_exclusively, reset_mutex);
  CHECK_INVARIANT(
      error == 0 && OPENSSL_init_crypto(0, nullptr) == 1 && OPENSSL_atexit(record_cleanup) == 1,
      "cannot register the handlers of fork and OPENSSL_cleanup: error={}", error);
}

// Frees a thread's OpenSSL state before OpenSSL's own destructor would, which takes a global lock.
struct ThreadCleanup {
  ~ThreadCleanup() {
    const std::shared_lock lock(openssl_mutex);
    if (!is_cleaned_up) OPENSSL_thread_stop();
  }
};

}  // namespace

OpenSslGuard::OpenSslGuard() {
  openssl_mutex.lock_shared();
  ++guard_count;
  thread_local const ThreadCleanup cleanup;
}

OpenSslGuard::~OpenSslGuard() {
  --guard_count;
  openssl_mutex.unlock_shared();
}

bool OpenSslGuard::is_usable() const { return !is_cleaned_up; }

void OpenSslGuard::free_thread_state() const {
  require_usable();
  OPENSSL_thread_stop();
}

void OpenSslGuard::require_usable() const {
  if (!is_usable()) throw ConnectionError("the process has called OPENSSL_cleanup");
}

}  // namespace canopy
