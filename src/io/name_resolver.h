// Resolves the host names of peers, so that an outage of DNS does not prevent reconnections.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/address.hpp>
#include <asio/steady_timer.hpp>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "io/handshake_worker.h"
#include "io/thread_pool.h"

namespace canopy {

// Every request gets a current result, unless the lookup is slow or fails temporarily. The name's
// previous result then applies, if there is one. Use it only on the thread that runs `io`.
class NameResolver {
 public:
  using Addresses = std::vector<asio::ip::address>;
  // The addresses are not empty unless there is an error.
  using Callback = std::function<void(const std::error_code&, const Addresses&)>;

  // A null `lookup` selects the system's resolver. A call of it can outlast this object.
  NameResolver(asio::io_context& io, AddressLookup lookup);
  ~NameResolver();

  // Calls `callback` once, in a later handler. Throws std::system_error if no thread can start.
  void resolve_name(const std::string& host, Callback callback);

 private:
  struct Request {
    Callback callback;
    asio::steady_timer timer;
  };
  struct Name {
    Addresses addresses;  // Of the last successful lookup.
    bool is_lookup_running = false;
    std::list<std::shared_ptr<Request>> requests;
  };
  struct Lifetime {
    std::mutex mutex;
    bool has_ended = false;
  };

  void start_lookup(const std::string& host);
  static void finish_lookup(Name& name, const std::error_code& error, const Addresses& addresses);
  static void answer_request(const Name& name, Request& request, const std::error_code& error);

  asio::io_context& io_;
  const AddressLookup lookup_;
  const std::shared_ptr<Lifetime> lifetime_ = std::make_shared<Lifetime>();
  std::map<std::string, Name> names_;
  std::unique_ptr<ThreadPool> pool_;  // Started by the first request.
};

}  // namespace canopy
