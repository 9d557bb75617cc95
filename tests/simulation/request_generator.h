// Random requests on a small namespace.
#pragma once

#include <array>
#include <random>
#include <string>
#include <vector>

#include "canopy/types.h"
#include "simulation/random.h"

namespace canopy::simulation {

// Two names with the same hash32, which therefore share a slot and a predicted placement.
inline constexpr std::array kCollidingNames{"n6848", "n16623"};

// Each instance draws its own operation mix, names and users. It learns paths and handles from
// responses, so that most requests name files that exist and concurrent requests conflict.
class RequestGenerator {
 public:
  // With `do_handles_expire`, requests use only handles that stay valid across a rename.
  RequestGenerator(uint64_t seed, bool do_handles_expire);

  const std::vector<std::string>& get_names() const { return names_; }
  // Requests that build the initial tree. Run them in order.
  std::vector<Request> draw_setup_requests();
  Request draw_request();
  void record_response(const Request& request, const Response& response);

 private:
  // The most recently seen locations of one kind.
  using LocationPool = std::vector<Location>;

  void remember_location(LocationPool& pool, const Location& location) const;
  Location draw_child_location();
  // A location from `pool` or, less often, any other one.
  Location draw_location(const LocationPool& pool);
  void add_path_variation(std::string& path);
  std::string draw_symlink_target();
  Credentials draw_credentials();
  uint32_t draw_mode();
  // Each of `flags` with probability `percent`.
  uint32_t draw_flags(std::initializer_list<uint32_t> flags, uint32_t percent);
  void draw_locations(Request& request);
  void draw_arguments(Request& request);
  void draw_setattr_arguments(Request& request);

  Random random_;
  std::optional<std::mt19937_64> acl_random_;  // Only in the instances that use ACLs.
  bool do_handles_expire_;
  size_t pool_capacity_;
  uint32_t handle_percent_;
  uint32_t unprivileged_percent_;
  uint32_t variation_percent_;
  std::vector<std::string> names_;
  std::vector<Operation> weighted_operations_;
  LocationPool directories_{{{}, "/"}};
  LocationPool files_;
};

}  // namespace canopy::simulation
