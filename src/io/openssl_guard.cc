#include "io/openssl_guard.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <memory>
#include <mutex>

#include "base/check.h"
#include "io/connection_error.h"

namespace canopy {
namespace {

constinit std::shared_mutex openssl_mutex;
constinit bool is_cleaned_up = false;

// Runs when the library is loaded. So the exit handler of OpenSSL runs after the destructor of a
// global ClusterConnection, which waits for its requests.
[[gnu::constructor]] void register_process_handlers() {
  const auto record_cleanup = [] {
    const std::lock_guard lock(openssl_mutex);
    is_cleaned_up = true;
  };
  // The unlock is for ThreadSanitizer. It does not suffice for glibc, whose lock names its holder
  // by a thread id that does not exist in the child.
  const auto reset_mutex = [] {
    openssl_mutex.unlock();
    std::construct_at(&openssl_mutex);
  };
  const int error =
      pthread_atfork([] { openssl_mutex.lock(); }, [] { openssl_mutex.unlock(); }, reset_mutex);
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

OpenSslGuard::OpenSslGuard() : lock_(openssl_mutex) { thread_local const ThreadCleanup cleanup; }

bool OpenSslGuard::is_usable() const { return !is_cleaned_up; }

void OpenSslGuard::require_usable() const {
  if (!is_usable()) throw ConnectionError("the process has called OPENSSL_cleanup");
}

}  // namespace canopy
