// canopy balancer pause | resume, and canopy client evict.
#include <fmt/format.h>

#include "cli/client_session.h"

namespace canopy {
namespace {

struct ControlArguments {
  std::string client;
  bool is_json = false;
};

template <bool kIsPaused>
void run_set_paused(ClientSession& session, const ControlArguments& arguments) {
  session.get_client().call_all_shards(SetBalancerPaused{kIsPaused});
  if (arguments.is_json) return session.print_json({{"is_balancer_paused", kIsPaused}});
  session.print_line(kIsPaused ? "paused the balancer; moves in flight continue"
                               : "resumed the balancer");
}

void run_evict(ClientSession& session, const ControlArguments& arguments) {
  session.get_client().call_all_shards(EvictClient{std::stoull(arguments.client, nullptr, 16)});
  if (arguments.is_json) return session.print_json({{"evicted", arguments.client}});
  session.print_line(
      "evicted client " + arguments.client +
      "; if it is a mount, the calls of all users of that host fail until it is mounted again");
}

std::string check_client_id(const std::string& text) {
  const bool is_valid =
      text.size() == 16 && text.find_first_not_of("0123456789abcdefABCDEF") == std::string::npos;
  return is_valid ? "" : "expected 16 hexadecimal digits, as `canopy top` prints them";
}

void add_control_commands(CLI::App& program, const GlobalOptions& global_options) {
  const SessionCommands<ControlArguments> commands{&program, &global_options};
  const auto balancer = commands.add_group("balancer", "Pause and resume automatic moves");
  balancer.add_report("pause", "Start no automatic move until resumed", run_set_paused<true>);
  balancer.add_report("resume", "End a pause", run_set_paused<false>);
  commands.add_group("client", "Manage client processes")
      .add_report("evict",
                  "Disconnect a client process and refuse its requests. For a mount, that stops "
                  "all users of its host",
                  run_evict)
      ->add_option("ID", commands.arguments->client, "From `canopy top` or `canopy blocked`")
      ->check(check_client_id)
      ->required();
}

const CommandGroup kControlCommands(add_control_commands);

}  // namespace
}  // namespace canopy
