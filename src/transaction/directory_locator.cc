#include "transaction/directory_locator.h"

namespace canopy {
namespace {

constexpr size_t kMaxCachedAddressCount = 16'384;
constexpr size_t kMaxScannedBytes = 64 << 10;  // Of each table, for one answer.

std::string_view get_parent_prefix(std::string_view placement) {
  const auto prefixes = list_enclosing_placements(placement);
  return prefixes[prefixes.size() - 2];
}

Query make_query(std::string_view placement, std::string_view prefix) {
  KeyRange range = get_prefix_range(prefix);
  return {.kind = QueryKind::kDirectory,
          .key = std::move(range.begin),
          .end_key = std::move(range.end),
          .placement = std::string(placement)};
}

}  // namespace

void DirectorySearch::start_search(std::string_view placement) {
  const std::string_view prefix = get_parent_prefix(placement);
  query = make_query(placement, make_slot(prefix, load_big_endian32(&placement[prefix.size()])));
  gather = nullptr;
}

// The one entry of `answer` has the inode's key and number, or the next key and the number 0.
std::optional<InodeAddress> DirectorySearch::apply_answer(const Segment& answer) {
  const ScannedEntry& entry = answer.entries.at(0);
  Query answered = std::exchange(query, std::nullopt).value_or(Query{});
  if (entry.hash != 0) return InodeAddress{entry.hash, entry.name};
  if (entry.name < answered.end_key) {
    answered.key = entry.name;
    query = std::move(answered);
  } else if (is_full_placement(answered.placement)) {
    Query wider = make_query(answered.placement, get_parent_prefix(answered.placement));
    if (wider.end_key != answered.end_key) query = std::move(wider);
  }
  if (!query) ++failure_count;
  return std::nullopt;
}

std::variant<Segment, EntryLock> search_directory(ShardTransport& transport, const Query& query,
                                                  const TransactionId& reader) {
  const StateStore& state = transport.context.get_state();
  KeyRange range{query.key,
                 std::string(std::min<std::string_view>(
                     query.end_key, transport.ownership.get_map().find_row(query.key).end))};
  transport.slot_requester.limit_to_present_slots(range);
  std::string end = std::move(range.end);
  Segment answer;
  for (const Table table : {Table::kEntry, Table::kInode}) {
    size_t byte_count = 0;
    state.scan_range(table, query.key, std::string(end),
                     [&](std::string_view key, std::string_view value) {
                       if (byte_count >= kMaxScannedBytes) {
                         end = key;
                         return false;
                       }
                       byte_count += key.size() + value.size();
                       Record record = decode_record(value);
                       const Inode* inode = find_any_inode(record);
                       if (inode == nullptr || inode->placement != query.placement) return true;
                       answer.entries = {{inode->attributes.inode_number, std::string(key)}};
                       return false;
                     });
    transport.context.budget.add_work(byte_count);
    if (!answer.entries.empty()) return answer;
  }
  // The entry of an inode that becomes separate can be unlocked before its inode key.
  std::optional<EntryLock> lock;
  state.scan_range(Table::kLock, query.key, end, [&](std::string_view key, std::string_view value) {
    const auto holder = decode<TransactionId>(value);
    if (holder != reader && get_record_table(key) == Table::kInode && !is_link_key(key) &&
        !state.find_value(Table::kInode, key)) {
      lock = {std::string(key), holder};
    }
    return !lock;
  });
  if (lock) return std::move(*lock);
  answer.entries = {{0, std::move(end)}};
  return answer;
}

const InodeAddress* DirectoryAddressCache::find_address(std::string_view placement) const {
  const auto found = addresses_.find(absl::string_view(placement.data(), placement.size()));
  return found == addresses_.end() ? nullptr : &found->second;
}

void DirectoryAddressCache::store_address(std::string_view placement, InodeAddress address) {
  if (addresses_.size() >= kMaxCachedAddressCount) addresses_.clear();
  addresses_[std::string(placement)] = std::move(address);
}

void DirectoryAddressCache::erase_address(std::string_view placement) {
  addresses_.erase(std::string(placement));
}

}  // namespace canopy
