#include "simulation/request_generator.h"

#include <sys/stat.h>

#include "simulation/requests.h"
#include "support/random_acl.h"

namespace canopy::simulation {
namespace {

constexpr std::array<std::pair<Operation, uint32_t>, 18> kOperationWeights{{
    {Operation::kStat, 8},
    {Operation::kAccess, 1},
    {Operation::kReadlink, 1},
    {Operation::kReaddir, 5},
    {Operation::kGetXattr, 1},
    {Operation::kListXattr, 1},
    {Operation::kMkdir, 6},
    {Operation::kCreate, 7},
    {Operation::kMknod, 1},
    {Operation::kSymlink, 2},
    {Operation::kLink, 4},
    {Operation::kUnlink, 5},
    {Operation::kRmdir, 4},
    {Operation::kRename, 12},
    {Operation::kSetattr, 4},
    {Operation::kSetXattr, 2},
    {Operation::kRemoveXattr, 1},
    {Operation::kRetainHandle, 1},
}};

// Operations that conflict with each other. Half of the instances draw mostly from one such set.
const std::vector<std::vector<Operation>> kConflictingOperations = {
    {Operation::kRename, Operation::kReaddir},
    {Operation::kRename, Operation::kStat},
    {Operation::kMkdir, Operation::kRmdir, Operation::kRmdir},
    {Operation::kCreate, Operation::kUnlink, Operation::kReaddir},
    {Operation::kLink, Operation::kUnlink, Operation::kStat, Operation::kStat},
    {Operation::kSetattr, Operation::kStat}};

Location append_name(Location location, const std::string& name) {
  if (!location.path.empty() && !location.path.ends_with('/')) location.path += '/';
  location.path += name;
  return location;
}

}  // namespace

RequestGenerator::RequestGenerator(uint64_t seed, bool do_handles_expire)
    : random_(seed),
      do_handles_expire_(do_handles_expire),
      pool_capacity_(random_.draw_element({2, 4, 8, 16})),
      handle_percent_(random_.draw_element({0, 20, 70})),
      unprivileged_percent_(random_.draw_element({0, 0, 20, 70})),
      variation_percent_(random_.draw_element({0, 3, 15})),
      names_{"a", "b", "c", "d", "e", "f", "g", "h"} {
  if (seed % 4 == 0) acl_random_.emplace(seed);
  names_.resize(random_.draw_element({2, 3, 4, 8}));
  if (random_.draw_percent(20)) std::copy_n(kCollidingNames.begin(), 2, names_.begin());
  weighted_operations_ = {Operation::kMkdir, Operation::kCreate, Operation::kStat};
  for (const auto& [operation, weight] : kOperationWeights) {
    weighted_operations_.insert(weighted_operations_.end(),
                                weight * random_.draw_element({0, 1, 1, 1, 4}), operation);
  }
  if (random_.draw_percent(50)) return;
  const size_t weight = weighted_operations_.size();
  for (const Operation operation : random_.draw_element(kConflictingOperations)) {
    weighted_operations_.insert(weighted_operations_.end(), weight, operation);
  }
}

std::vector<Request> RequestGenerator::draw_setup_requests() {
  std::vector<Request> requests{make_chmod("/", 0777)};
  std::string prefix;
  // Placements stop being predictable at depth 32.
  for (int depth = random_.draw_percent(4) ? 31 : 0; depth > 0; --depth) {
    prefix += "/" + random_.draw_element(names_);
    requests.push_back(make_mkdir(prefix, 0777));
  }
  std::vector<std::string> paths{prefix};
  for (int64_t count = random_.draw_between(1, 8); count > 0; --count) {
    std::string path = random_.draw_element(paths);
    path += "/" + random_.draw_element(names_);
    requests.push_back(make_mkdir(paths.emplace_back(path), 0777));
  }
  return requests;
}

Request RequestGenerator::draw_request() {
  Request request{.operation = random_.draw_element(weighted_operations_)};
  request.credentials = draw_credentials();
  draw_locations(request);
  add_path_variation(request.location.path);
  add_path_variation(request.destination.path);
  draw_arguments(request);
  return request;
}

void RequestGenerator::record_response(const Request& request, const Response& response) {
  if (response.error != 0) return;
  const Operation operation = request.operation;
  if (operation == Operation::kRename || operation == Operation::kUnlink ||
      operation == Operation::kRmdir) {
    for (LocationPool* pool : {&directories_, &files_}) {
      const size_t erased_count = std::erase_if(*pool, [&](const Location& location) {
        return location.base == request.location.base && location.path == request.location.path;
      });
      if (erased_count > 0 && operation == Operation::kRename) pool->push_back(request.destination);
    }
  }
  if (response.handle.empty()) return;
  const bool is_directory = S_ISDIR(response.attributes.mode);
  const bool is_handle_usable =
      is_directory || !do_handles_expire_ || operation == Operation::kRetainHandle;
  LocationPool& pool = is_directory ? directories_ : files_;
  if (is_handle_usable && random_.draw_percent(handle_percent_)) {
    remember_location(pool, {response.handle, ""});
  } else {
    remember_location(pool, operation == Operation::kLink ? request.destination : request.location);
  }
}

void RequestGenerator::remember_location(LocationPool& pool, const Location& location) const {
  std::erase_if(pool, [&](const Location& other) {
    return other.base == location.base && other.path == location.path;
  });
  if (pool.size() >= pool_capacity_) pool.erase(pool.begin());
  pool.push_back(location);
}

Location RequestGenerator::draw_child_location() {
  const bool uses_root = directories_.empty() || random_.draw_percent(15);
  const Location parent = uses_root ? Location{{}, "/"} : random_.draw_element(directories_);
  return append_name(parent, random_.draw_element(names_));
}

Location RequestGenerator::draw_location(const LocationPool& pool) {
  return pool.empty() || random_.draw_percent(35) ? draw_child_location()
                                                  : random_.draw_element(pool);
}

void RequestGenerator::add_path_variation(std::string& path) {
  if (path.empty() || !random_.draw_percent(variation_percent_)) return;
  path += random_.draw_element({"/", "/.", "/..", "//"});
  if (random_.draw_percent(50)) path += "/" + random_.draw_element(names_);
}

std::string RequestGenerator::draw_symlink_target() {
  std::string target = random_.draw_element({"", "", "/", "../"});
  target += random_.draw_element(names_);
  if (random_.draw_percent(25)) target += "/" + random_.draw_element(names_);
  return random_.draw_percent(15) ? random_.draw_element({"/", ".", ".."}) : target;
}

Credentials RequestGenerator::draw_credentials() {
  if (!random_.draw_percent(unprivileged_percent_)) return {};
  return random_.draw_element<Credentials>({{1000, 1000}, {1001, 1001, {1000}}, {1002, 1002}});
}

uint32_t RequestGenerator::draw_mode() {
  return random_.draw_element(
      {0777, 0777, 0777, 0777, 0775, 0755, 0700, 0666, 01777, 02777, 06775});
}

uint32_t RequestGenerator::draw_flags(std::initializer_list<uint32_t> flags, uint32_t percent) {
  uint32_t selected_flags = 0;
  for (const uint32_t flag : flags) selected_flags |= random_.draw_percent(percent) ? flag : 0;
  return selected_flags;
}

void RequestGenerator::draw_locations(Request& request) {
  const auto draw_any_location = [this] {
    return draw_location(random_.draw_percent(50) ? directories_ : files_);
  };
  switch (request.operation) {
    case Operation::kMkdir:
    case Operation::kCreate:
    case Operation::kMknod:
    case Operation::kSymlink:
      request.location = draw_child_location();
      break;
    case Operation::kReaddir:
    case Operation::kRmdir:
      request.location = draw_location(directories_);
      break;
    case Operation::kReadlink:
    case Operation::kUnlink:
      request.location = draw_location(files_);
      break;
    case Operation::kLink:
      request.location = draw_location(files_);
      request.destination = draw_child_location();
      request.flags = draw_flags({kFollowSymlink}, 30);
      break;
    case Operation::kRename:
      for (Location* location : {&request.location, &request.destination}) {
        *location = random_.draw_percent(60) ? draw_any_location() : draw_child_location();
      }
      break;
    default:
      request.location = draw_any_location();
      request.flags = draw_flags({kFollowSymlink}, 50);
  }
  // These operations fail without a name.
  if (request.operation >= Operation::kUnlink && request.operation <= Operation::kRename) {
    for (Location* location : {&request.location, &request.destination}) {
      if (!location->base.empty() && location->path.empty() && random_.draw_percent(95)) {
        *location = draw_child_location();
      }
    }
  }
}

void RequestGenerator::draw_arguments(Request& request) {
  switch (request.operation) {
    case Operation::kStat:
      request.flags |= draw_flags({kSkipDirectoryTimes}, 50);
      break;
    case Operation::kAccess:
      request.mode = random_.draw_index(8U);
      break;
    case Operation::kReaddir:
      request.flags = draw_flags({kWithAttributes}, 40);
      request.limit = random_.draw_element({0, 0, 0, 1, 2, 50});
      break;
    case Operation::kCreate:
      request.flags = draw_flags({kExclusive}, 60);
      [[fallthrough]];
    case Operation::kMkdir:
      request.mode = draw_mode();
      break;
    case Operation::kMknod:
      request.mode = draw_mode();
      request.mode |= random_.draw_element({S_IFREG, S_IFIFO, S_IFSOCK, S_IFCHR});
      request.device = random_.draw_index(1000U);
      break;
    case Operation::kSymlink:
      request.value = draw_symlink_target();
      break;
    case Operation::kRename:
      request.flags = random_.draw_element<uint32_t>({0, 0, 0, kNoReplace, kExchange});
      break;
    case Operation::kSetattr:
      draw_setattr_arguments(request);
      break;
    case Operation::kSetXattr:
      request.flags |= random_.draw_element<uint32_t>({0, 0, kExclusive, kMustExist});
      request.value = std::to_string(random_.draw_index(1'000'000));
      if (random_.draw_percent(2)) request.value.resize(3 * kMaxPathSize, 'x');
      [[fallthrough]];
    case Operation::kGetXattr:
    case Operation::kRemoveXattr:
      request.name = random_.draw_element({"user.a", "user.a", "user.b", "trusted.a"});
      if (acl_random_ && request.name != "user.b")
        draw_acl_arguments(*acl_random_, {1000, 1001, 1002}, {1000, 1001, 1002}, request);
      break;
    default:
      break;
  }
}

void RequestGenerator::draw_setattr_arguments(Request& request) {
  request.flags |= random_.draw_element<uint32_t>(
      {kSetMode, kSetMode, kSetMode, kSetUid, kSetGid, kSetUid | kSetGid, kSetSize, kSetMtime,
       kSetAtime | kSetMtime, kSetAtimeNow | kSetMtimeNow,
       kSetSize | kSetMtimeNow | kOpenForWriting});
  request.mode = draw_mode();
  request.uid = random_.draw_element({0, 1000, 1001});
  request.gid = random_.draw_element({0, 1000, 1001});
  request.size = random_.draw_index(1'000'000U);
  request.atime_ns = random_.draw_between(1, 1'000'000'000);
  request.mtime_ns = random_.draw_between(1, 1'000'000'000);
}

}  // namespace canopy::simulation
