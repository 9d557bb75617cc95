// The outstanding request to a controller.
#pragma once

#include <optional>

#include "model/admin_messages.h"
#include "model/client_messages.h"
#include "model/controller_messages.h"
#include "runtime/environment.h"

namespace canopy {

// Makes one attempt at a time, each at the next controller. The caller polls for the outcome.
class ControllerCaller {
 public:
  ControllerCaller(uint32_t controller_count, Network& network)
      : controller_count_(controller_count), network_(network) {}

  // Abandons the previous attempt, which may still take effect.
  void start_attempt(const ControllerRequest& request) {
    ++call_id_;
    is_pending_ = true;
    error_ = AdminError{true, "no reply"};
    network_.send(get_controller(), TrafficClass::kClient,
                  encode(MessageType::kControllerRequest, call_id_, request));
  }
  bool is_pending() const { return is_pending_; }
  // Returns std::nullopt once the attempt has succeeded.
  const std::optional<AdminError>& get_error() const { return error_; }
  // After a success, a description of each change.
  const std::vector<std::string>& get_events() const { return events_; }

  // `decoder` is positioned after the MessageType.
  void handle_reply(Decoder& decoder) {
    if (decoder.read<uint64_t>() != call_id_) return;
    error_ = decoder.read<std::optional<AdminError>>();
    events_ = decoder.read<std::vector<std::string>>();
    is_pending_ = false;
  }
  void handle_disconnect(NodeId node, std::string_view cause) {
    if (!is_pending_ || node != get_controller()) return;
    error_ = AdminError{true, std::string(cause)};
    is_pending_ = false;
  }

 private:
  NodeId get_controller() const { return make_controller_node((call_id_ - 1) % controller_count_); }

  uint32_t controller_count_;
  Network& network_;
  uint64_t call_id_ = 0;
  bool is_pending_ = false;
  std::optional<AdminError> error_;
  std::vector<std::string> events_;
};

}  // namespace canopy
