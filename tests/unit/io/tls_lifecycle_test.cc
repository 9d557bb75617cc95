// A program may fork or exit at any time, without knowing what the library's threads do.
#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <sys/wait.h>

#include <atomic>
#include <thread>

#include "io/openssl_guard.h"
#include "io/tls_session.h"
#include "support/temporary_directory.h"

namespace canopy {
namespace {

std::atomic<bool> is_inside_openssl = false;

void start_handshake(const TlsContext& context) {
  std::string_view input;
  ByteQueue output;
  TlsSession(context, TlsSession::Side::kInitiator).advance_handshake(input, output);
}

class TlsLifecycleTest : public testing::Test {
 protected:
  TlsLifecycleTest() {
    generate_cluster_keys(directory_.get_path());
    context_.emplace(get_key_files(directory_.get_path(), "client"));
  }

  // Returns once the thread is inside OpenSSL, where it stays for a while.
  std::jthread start_slow_handshake() {
    static std::atomic<bool> has_entered;
    has_entered = false;
    SSL_CTX_set_info_callback(context_->get_native_handle(), [](const SSL*, int event, int) {
      if (event != SSL_CB_HANDSHAKE_START || has_entered) return;
      is_inside_openssl = true;
      has_entered = true;
      std::this_thread::sleep_for(std::chrono::milliseconds(200));
      is_inside_openssl = false;
    });
    std::jthread thread([this] {
      try {
        start_handshake(*context_);
      } catch (const ConnectionError&) {  // OPENSSL_cleanup has begun.
      }
    });
    while (!has_entered) std::this_thread::yield();
    return thread;
  }

  TemporaryDirectory directory_;
  std::optional<TlsContext> context_;
};

TEST_F(TlsLifecycleTest, ForkWaitsForAHandshakeStepAndBothProcessesContinue) {
  const std::jthread thread = start_slow_handshake();
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  start_handshake(*context_);
  // Unlike an exit, exec runs no leak check of a sanitizer.
  if (child == 0) _exit(execlp(is_inside_openssl ? "false" : "true", "child", nullptr));
  int status = 0;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

// `exit` calls OPENSSL_cleanup.
TEST_F(TlsLifecycleTest, CleanupWaitsForAHandshakeStepAndFailsLaterOnes) {
  const auto clean_up = [this] {
    const std::jthread thread = start_slow_handshake();
    OPENSSL_cleanup();
    if (is_inside_openssl) _exit(1);
    try {
      start_handshake(*context_);
    } catch (const ConnectionError&) {
      execlp("true", "true", nullptr);
    }
    _exit(2);
  };
  EXPECT_EXIT(clean_up(), testing::ExitedWithCode(0), "");
}

// As from a signal handler that has interrupted a handshake.
TEST_F(TlsLifecycleTest, ForkAndCleanupDoNotWaitForTheirOwnThread) {
  const auto clean_up = [] {
    alarm(30);
    {
      const OpenSslGuard guard;
      if (fork() == 0) _exit(execlp("true", "true", nullptr));
      OPENSSL_cleanup();
      if (guard.is_usable()) _exit(1);
    }
    execlp("true", "true", nullptr);
  };
  EXPECT_EXIT(clean_up(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace canopy
