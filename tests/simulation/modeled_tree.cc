#include "simulation/modeled_tree.h"

#include "client/tree_sealer.h"
#include "model/mount_messages.h"
#include "namespace/operations/trash.h"

namespace canopy::simulation {
namespace {

// Over five times the files of a tree, and low enough for small pieces of credit.
constexpr uint64_t kInodeLimit = 100;

// A seal refuses a call with EROFS or EBUSY.
Response execute_checked(BlockingClient& client, const Request& request, bool is_sealed = false) {
  Response response = client.execute_request(request);
  require_condition(
      is_sealed ? response.error == EROFS || response.error == EBUSY : response.error == 0,
      "the model has is_sealed={} for {}", is_sealed, checker::format_call({request, response}));
  return response;
}

std::vector<ListedTrashEntry> list_trash_entries(BlockingClient& client, const Handle& directory,
                                                 const std::string& name = {}) {
  std::vector<ListedTrashEntry> entries;
  ListTrash call{directory, name};
  do {
    const Handle target = call.cursor.empty() ? directory : make_key_handle(call.cursor);
    auto page = decode<TrashPage>(execute_checked(client, make_mount_request(target, call)).value);
    std::ranges::move(page.entries, std::back_inserter(entries));
    call.cursor = page.next_cursor;
  } while (!call.cursor.empty());
  return entries;
}

Request make_restore(const Handle& directory, const std::string& key, Location destination) {
  Request request = make_mount_request({}, RestoreTrashEntry{directory, key});
  request.location = std::move(destination);
  return request;
}

}  // namespace

ModeledTree::ModeledTree(SimulatedCluster& cluster, uint64_t seed, std::string path)
    : cluster_(cluster), random_(seed), path_(std::move(path)) {
  BlockingClient client = cluster.get_client().make_blocking_client();
  execute_checked(client, make_mkdir(path_));
  for (const Parent parent : {kOuterQuota, kInnerQuota, kNoPolicy}) {
    const Handle& handle = parent_handles_[parent] =
        execute_checked(client, make_mkdir(get_parent_path(parent))).handle;
    if (parent != kNoPolicy)
      execute_checked(client, make_mount_request(handle, SetQuota{kInodeLimit, 1 << 30}));
  }
  const Request enable =
      make_mount_request(parent_handles_[kOuterQuota], SetTrashPolicy{kMaxRetentionSeconds});
  trash_top_ = decode<TrashPolicy>(execute_checked(client, enable).value).tree;
  for (size_t index = 0; index < directories_.size(); ++index) {
    const Response response = execute_checked(client, make_mkdir(get_directory_path(index)));
    directories_[index] = {response.handle, response.attributes.inode_number};
    start_range_move(index);
  }
  record_state();
}

void ModeledTree::record_state() {
  State& state = states_.emplace_back(State{cluster_.get_now_ns()});
  const auto add_path = [&](const std::string& path, uint64_t inode_number) {
    state.inode_numbers[path.substr(path_.size())] = inode_number;
  };
  for (const Parent parent : {kOuterQuota, kInnerQuota, kNoPolicy})
    add_path(get_parent_path(parent), decode_handle(parent_handles_[parent])->inode_number);
  for (size_t index = 0; index < directories_.size(); ++index)
    add_path(get_directory_path(index), directories_[index].inode_number);
  for (const auto& [name, inode_number] : names_) add_path(get_path(name), inode_number);
}

bool ModeledTree::matches_state(const QueriedTree& tree, Nanoseconds start_ns,
                                Nanoseconds end_ns) const {
  std::map<std::string, uint64_t> inode_numbers;
  std::map<uint64_t, uint32_t> link_counts;
  for (const auto& [path, attributes] : tree)
    ++link_counts[inode_numbers[path] = attributes.inode_number];
  for (const auto& [path, attributes] : tree) {
    if (attributes.link_count != link_counts[attributes.inode_number]) return false;
  }
  for (size_t index = 0; index < states_.size(); ++index) {
    if (index > 0 && states_[index - 1].time_ns > end_ns) break;
    if (index + 1 < states_.size() && states_[index + 1].time_ns < start_ns) continue;
    if (states_[index].inode_numbers == inode_numbers) return true;
  }
  return false;
}

std::string ModeledTree::get_parent_path(Parent parent) const {
  return path_ + std::array{"/outer", "/outer/inner", "/other"}[parent];
}

std::string ModeledTree::get_directory_path(size_t index, Parent parent) const {
  return fmt::format("{}/d{}", get_parent_path(parent), index);
}

std::string ModeledTree::get_directory_path(size_t index) const {
  return get_directory_path(index, directories_[index].parent);
}

std::string ModeledTree::get_path(const Name& name) const {
  return get_directory_path(name.first) + "/" + name.second;
}

std::map<std::string, uint64_t> ModeledTree::list_files() const {
  std::map<std::string, uint64_t> files;
  for (const auto& [name, inode_number] : names_) files[get_path(name)] = inode_number;
  return files;
}

ModeledTree::Name ModeledTree::draw_name() {
  return {random_.draw_index(directories_.size()), random_.draw_element({"f", "g", "h"})};
}

std::string ModeledTree::draw_new_path() {
  record_state();
  drawn_name_ = draw_name();
  return names_.contains(drawn_name_) || is_sealed(drawn_name_) ? "" : get_path(drawn_name_);
}

void ModeledTree::record_create(uint64_t inode_number) {
  names_[drawn_name_] = inode_number;
  record_state();
}

Location ModeledTree::draw_location(const Name& name) {
  if (random_.draw_percent(50)) return {{}, get_path(name)};
  return {directories_[name.first].handle, name.second};
}

bool ModeledTree::is_sealed(const Name& name) const { return name.first == sealed_index_; }

bool ModeledTree::is_sealed(uint64_t inode_number) const {
  return std::ranges::any_of(names_, [&](const auto& entry) {
    return entry.second == inode_number && is_sealed(entry.first);
  });
}

bool ModeledTree::has_links_outside(size_t directory_index) const {
  std::array<std::set<uint64_t>, 2> inodes;
  for (const auto& [name, inode_number] : names_)
    inodes[name.first == directory_index].insert(inode_number);
  return std::ranges::any_of(inodes[0], [&](uint64_t inode) { return inodes[1].contains(inode); });
}

void ModeledTree::change_names(BlockingClient& client) {
  record_state();
  execute_random_change(client);
  record_state();
}

void ModeledTree::execute_random_change(BlockingClient& client) {
  const int choice = random_.draw_index(100);
  const Name destination = draw_name();
  if (choice < 12) return start_range_move(destination.first);
  if (choice < 27) return move_directory(client, destination.first);
  if (choice < 47) return restore_or_purge(client, destination);
  if (names_.empty()) return;
  const Name source = random_.draw_element(names_).first;
  if (choice < 62) return link_file(client, source, destination);
  if (choice < 80) return unlink_file(client, source);
  rename_file(client, source, destination);
}

void ModeledTree::link_file(BlockingClient& client, const Name& source, const Name& destination) {
  if (names_.contains(destination)) return;
  const bool is_refused = is_sealed(source) || is_sealed(destination);
  execute_checked(client, {Operation::kLink, draw_location(source), draw_location(destination)},
                  is_refused);
  if (!is_refused) names_[destination] = names_.at(source);
}

void ModeledTree::unlink_file(BlockingClient& client, const Name& name) {
  execute_checked(client, {Operation::kUnlink, draw_location(name)}, is_sealed(name));
  if (!is_sealed(name)) record_removal(client, name, names_.extract(name).mapped());
}

void ModeledTree::rename_file(BlockingClient& client, const Name& source, const Name& destination) {
  const uint64_t moved = names_.at(source);
  const uint64_t replaced = names_.contains(destination) ? names_.at(destination) : 0;
  if (moved == replaced) return;
  const bool is_exchange = replaced != 0 && random_.draw_percent(30);
  const bool is_refused = is_sealed(source) || is_sealed(destination);
  execute_checked(client,
                  {Operation::kRename, draw_location(source), draw_location(destination),
                   is_exchange ? uint32_t{kExchange} : 0},
                  is_refused);
  if (is_refused) return;
  names_.erase(source);
  names_[destination] = moved;
  if (is_exchange) {
    names_[source] = replaced;
  } else if (replaced != 0) {
    record_removal(client, destination, replaced);
  }
}

void ModeledTree::record_removal(BlockingClient& client, const Name& name, uint64_t inode_number) {
  const Directory& directory = directories_[name.first];
  if (directory.parent == kNoPolicy) return;
  bool is_kept = false;
  for (const ListedTrashEntry& listed : list_trash_entries(client, directory.handle, name.second)) {
    if (listed.entry.address.inode_number != inode_number || trash_.contains(listed.key)) continue;
    const TrashPolicy& policy = listed.entry.removal.policy;
    if (policy.tree == trash_top_) trash_[listed.key] = {name.first, inode_number};
    is_kept |= policy.tree == trash_top_ || policy == kProvisionalPolicy;
  }
  require_condition(is_kept, "the removal of {} has no trash entry", get_path(name));
}

void ModeledTree::restore_or_purge(BlockingClient& client, const Name& destination) {
  if (trash_.empty()) return;
  const auto [key, trashed] = random_.draw_element(trash_);
  const Handle& directory = directories_[trashed.directory_index].handle;
  if (names_.contains(destination)) {
    execute_checked(client, make_mount_request(directory, PurgeTrashEntry{directory, key}));
  } else {
    const bool is_refused = is_sealed(destination) || is_sealed(trashed.inode_number) ||
                            trashed.directory_index == sealed_index_;
    execute_checked(client, make_restore(directory, key, draw_location(destination)), is_refused);
    if (is_refused) return;
    names_[destination] = trashed.inode_number;
  }
  trash_.erase(key);
}

// An empty directory can also get there by an rmdir and a restore.
void ModeledTree::move_directory(BlockingClient& client, size_t index) {
  Directory& directory = directories_[index];
  const Parent parent = random_.draw_element({kOuterQuota, kInnerQuota, kNoPolicy});
  const std::string destination = get_directory_path(index, parent);
  const bool is_empty =
      std::ranges::none_of(names_, [&](const auto& entry) { return entry.first.first == index; });
  if (is_empty && directory.parent != kNoPolicy && index != sealed_index_) {
    execute_checked(client, make_rmdir(get_directory_path(index)));
    record_state();
    states_.back().inode_numbers.erase(get_directory_path(index).substr(path_.size()));
    const Handle& source = parent_handles_[directory.parent];
    const auto entries = list_trash_entries(client, source, fmt::format("d{}", index));
    require_condition(entries.size() == 1, "{} has {} trash entries", get_directory_path(index),
                      entries.size());
    execute_checked(client, make_restore(source, entries[0].key, {{}, destination}));
  } else if (parent != directory.parent) {
    execute_checked(client, make_rename(get_directory_path(index), destination),
                    index == sealed_index_);
    if (index == sealed_index_) return;
  }
  directory.parent = parent;
}

void ModeledTree::start_range_move(size_t directory_index) {
  const uint32_t first_hash32 = random_.draw_index(3U) << 30;
  KeyRange range = make_slice_range(get_handle_placement(directories_[directory_index].handle),
                                    first_hash32, uint64_t{first_hash32} + (1U << 31));
  if (random_.draw_percent(20)) {
    range = get_prefix_range(round_down_to_boundary(
        random_.draw_percent(50) ? make_ledger_key(0) : make_session_table_key(0, 0)));
  }
  cluster_.start_move(range, random_.draw_index(cluster_.get_cluster_map().shards.size()));
}

void ModeledTree::toggle_seal(BlockingClient& client) {
  if (const auto index = std::exchange(sealed_index_, {})) {
    const std::string path = get_directory_path(*index);
    return require_condition(unseal_tree(client, {}, path), "{} has lost its seal", path);
  }
  const size_t index = random_.draw_index(directories_.size());
  const std::string path = get_directory_path(index);
  try {
    require_condition(seal_tree(client, {}, path) && !has_links_outside(index),
                      "{} was sealed already, or has a link outside", path);
    sealed_index_ = index;
  } catch (const TreeSealError& refusal) {
    // A crashed mount is a writer until it is settled.
    if (refusal.error != ETXTBSY && (refusal.error != EXDEV || !has_links_outside(index))) throw;
  }
}

void ModeledTree::verify_names(BlockingClient& client) {
  std::map<Name, uint64_t> listed_names;
  size_t trashed_count = 0;
  for (size_t index = 0; index < directories_.size(); ++index) {
    const Request listing =
        make_request(Operation::kReaddir, get_directory_path(index), kWithAttributes);
    for (const DirectoryEntry& entry : execute_checked(client, listing).entries) {
      listed_names[{index, entry.name}] = entry.inode_number;
      const auto link_count = std::ranges::count(names_, entry.inode_number,
                                                 [](const auto& name) { return name.second; });
      require_condition(entry.attributes && entry.attributes->link_count == link_count &&
                            (entry.attributes->sealed_tree != 0) == (index == sealed_index_),
                        "{} lacks link_count={}, or has a wrong mark",
                        get_path({index, entry.name}), link_count);
    }
    for (const ListedTrashEntry& listed : list_trash_entries(client, directories_[index].handle)) {
      const auto expected = trash_.find(listed.key);
      trashed_count += expected != trash_.end() &&
                       expected->second.inode_number == listed.entry.address.inode_number;
    }
  }
  require_condition(listed_names == names_, "the names in {} differ from the model", path_);
  require_condition(trashed_count == trash_.size(), "{} lists {} of its {} trash entries", path_,
                    trashed_count, trash_.size());
}

void ModeledTree::verify_quotas(BlockingClient& client) const {
  for (const Parent root : {kOuterQuota, kInnerQuota}) {
    const auto is_counted = [&](const Directory& directory) {
      return directory.parent == root || directory.parent == kInnerQuota;
    };
    std::set<uint64_t> inodes;
    for (const Directory& directory : directories_) {
      if (is_counted(directory)) inodes.insert(directory.inode_number);
    }
    for (const auto& [name, inode_number] : names_) {
      if (is_counted(directories_[name.first])) inodes.insert(inode_number);
    }
    const uint64_t expected = inodes.size() + (root == kOuterQuota ? 1 : 0);
    const Request query = make_quota_query({parent_handles_[root], {}}, GetQuota{});
    const Usage usage = decode<QuotaStatus>(execute_checked(client, query).value).usage;
    require_condition(usage.inode_count == expected, "the quota {} counts {} files instead of {}",
                      get_parent_path(root), usage.inode_count, expected);
  }
}

}  // namespace canopy::simulation
