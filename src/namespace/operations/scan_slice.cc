// One slice of a tree query: a depth-first walk over what this shard can read at once.
#include <absl/container/btree_map.h>

#include "model/glob.h"
#include "namespace/handle_check.h"
#include "namespace/operations/tree_queries.h"
#include "runtime/trace_point.h"
#include "transaction/local_reader.h"

namespace canopy {
namespace {

constexpr uint64_t kSliceCountPerTurn = 8;
// In the unit of WorkLimits, which is about 10 ns or one byte of the reply.
constexpr uint64_t kEntryWork = 8;
constexpr uint64_t kSearchWork = 4;
constexpr uint64_t kLookupWork = 64;
constexpr uint64_t kSegmentWork = 128;
constexpr uint64_t kReplyElementWork = 32;
constexpr uint64_t kScannedBytesPerWork = 8;
constexpr uint64_t kGlobStepsPerWork = 4;
constexpr size_t kMaxListedSegmentCount = 256;  // Of one directory.
constexpr uint32_t kPageEntryCount = 256;

// A directory on the walk's stack.
struct Frame {
  Frame* parent = nullptr;
  std::string_view name;
  const Node& node;
  uint32_t depth = 0;
  bool is_searchable = false;
  std::optional<uint32_t> index;      // In the result, once that refers to it.
  std::optional<uint64_t> last_hash;  // Of the last visited entry.
};

class SliceScanner {
 public:
  SliceScanner(OperationContext& context, const ScanSlice& slice, const Glob& glob)
      : context_(context), slice_(slice), query_(slice.query), glob_(glob) {}

  Status scan_slice(const Node& directory) {
    RETURN_IF_ERROR(check_listing(directory));
    Frame top{.node = directory, .is_searchable = is_searchable(directory), .index = 0};
    const HashInterval interval{context_.request.cookie, slice_.last_hash};
    const uint64_t first_hash = interval.first_hash;
    if (find_owner(top, first_hash) == reader_.get_shard() &&
        reader_.find_unreadable_hash(directory.inode.placement, {first_hash, first_hash}) !=
            first_hash) {
      scan_directory(top, interval);
    } else {
      RETURN_IF_ERROR(scan_page(top, interval));
    }
    for (const auto& [key, usage] : sums_) result_.sums.push_back({key, usage});
    if (is_spent()) mark_trace_point("query.spent_slice");
    reader_.add_work(get_work());
    context_.response.value = encode(result_);
    return {};
  }

 private:
  uint64_t get_work() const {
    return work_ + result_.matches.size() + glob_step_count_ / kGlobStepsPerWork +
           reader_.get_searched_count() * kSearchWork;
  }
  bool is_spent() const { return get_work() >= max_work_; }

  bool is_searchable(const Node& directory) const {
    return check_access(context_.user, directory.inode, X_OK).is_ok();
  }
  Status check_listing(const Node& directory) const {
    RETURN_IF_ERROR(check_access(context_.user, directory.inode, R_OK));
    return query_.needs_attributes() ? check_access(context_.user, directory.inode, X_OK)
                                     : Status{};
  }

  // Waits for locks, missing slots and other shards. No read may follow, so it descends nowhere.
  Status scan_page(Frame& top, const HashInterval& interval) {
    mark_trace_point("query.read_page");
    const Query query{QueryKind::kPartialPage, top.node.inode.placement, interval.first_hash,
                      kPageEntryCount};
    ASSIGN_OR_RETURN(page, context_.execution.scan_directory(top.node.key, query));
    may_read_ = false;
    uint64_t next_hash = page.next_hash;
    for (const ScannedEntry& entry : page.entries) {
      if (entry.hash > interval.last_hash || must_stop_before(top, entry.hash)) {
        next_hash = entry.hash;
        break;
      }
      visit_entry(top, entry.hash, entry.name, entry.value);
    }
    if (next_hash != 0 && next_hash <= interval.last_hash)
      add_remainder(top, {next_hash, interval.last_hash});
    return {};
  }

  // Lists the remote segments first, so that their shards need not wait for the local ones.
  void scan_directory(Frame& frame, HashInterval interval) {
    const std::string& placement = frame.node.inode.placement;
    absl::InlinedVector<HashInterval, 2> local_segments;
    for (size_t segment_count = 1;; ++segment_count) {
      const HashInterval segment{interval.first_hash,
                                 reader_.find_segment_last_hash(placement, interval)};
      work_ += kSegmentWork;
      if (find_owner(frame, segment.first_hash) == reader_.get_shard()) {
        local_segments.push_back(segment);
      } else {
        add_remainder(frame, segment);
      }
      if (segment.last_hash == interval.last_hash) break;
      interval.first_hash = segment.last_hash + 1;
      if (segment_count < kMaxListedSegmentCount) continue;
      add_remainder(frame, interval);
      break;
    }
    for (const HashInterval& segment : local_segments) scan_segment(frame, segment);
  }

  void scan_segment(Frame& frame, const HashInterval& segment) {
    if (must_stop_before(frame, segment.first_hash)) return add_remainder(frame, segment);
    const std::string& placement = frame.node.inode.placement;
    std::optional<uint64_t> next_hash = reader_.find_unreadable_hash(placement, segment);
    const auto visit = [&](uint64_t hash, std::string_view name, std::string_view value) {
      if (must_stop_before(frame, hash)) {
        next_hash = hash;
        return false;
      }
      visit_entry(frame, hash, name, value);
      return true;
    };
    const uint64_t last_hash = next_hash ? *next_hash - 1 : segment.last_hash;
    std::optional<uint64_t> hash;
    if (next_hash != segment.first_hash) hash = segment.first_hash;
    while (hash) {
      hash = reader_.scan_entries(placement, {*hash, last_hash}, visit);
      if (hash && is_spent()) next_hash = std::exchange(hash, std::nullopt);
    }
    if (next_hash) add_remainder(frame, {*next_hash, segment.last_hash});
  }

  // Each slice makes progress, and a remainder cannot begin between names with equal hashes.
  bool must_stop_before(const Frame& frame, uint64_t hash) const {
    return is_spent() && result_.examined_count > 0 && hash != frame.last_hash;
  }

  void visit_entry(Frame& frame, uint64_t hash, std::string_view name, std::string_view value) {
    ++result_.examined_count;
    frame.last_hash = hash;
    work_ += kEntryWork + (name.size() + value.size()) / kScannedBytesPerWork;
    const bool has_matching_name = glob_.matches_name(name, glob_step_count_);
    if (!has_matching_name && !is_traversable(value)) return;
    Record record = decode_record(value);
    if (const auto* reference = std::get_if<Reference>(&record))
      return visit_reference(frame, name, has_matching_name, *reference);
    auto& inode = std::get<Inode>(record);
    if (inode.is_directory()) {
      Node node{std::move(inode),
                make_record_key({frame.node.inode.placement, hash, KeyKind::kEntry, name})};
      visit_subdirectory(frame, name, has_matching_name, node);
    } else if (has_matching_name) {
      evaluate_entry(frame, name, inode, /*has_one_name=*/true);
    }
  }

  void visit_reference(Frame& frame, std::string_view name, bool has_matching_name,
                       const Reference& reference) {
    const bool is_directory = S_ISDIR(reference.file_type);
    bool may_match = has_matching_name && query_.condition.matches_type(reference.file_type);
    if (may_match && !query_.needs_attributes()) {
      add_match(frame, name, {reference.address.inode_number, reference.file_type});
      may_match = false;
    }
    if (!may_match && !is_directory) return;
    if (!frame.is_searchable) return add_failure(frame, name, EACCES);
    work_ += kLookupWork;
    const auto value = may_read_ ? reader_.find_record(reference.address.key) : std::nullopt;
    Record record = value && !value->empty() ? decode_record(*value) : Forwarding{};
    auto* inode = std::get_if<Inode>(&record);
    if (inode == nullptr)
      return add_unresolved_entry(frame, name, reference.address, may_match, is_directory);
    work_ += value->size() / kScannedBytesPerWork;
    if (!is_directory) return evaluate_entry(frame, name, *inode, /*has_one_name=*/false);
    Node node{std::move(*inode), reference.address.key};
    visit_subdirectory(frame, name, may_match, node);
  }

  void visit_subdirectory(Frame& parent, std::string_view name, bool may_match, Node& node) {
    may_match &= query_.condition.matches_type(S_IFDIR);
    if (may_match && query_.needs_times()) {
      work_ += kSegmentWork;
      const auto time =
          may_read_ ? reader_.find_directory_time(node.inode.placement) : std::nullopt;
      if (!time) return add_unresolved_entry(parent, name, node.get_address(), true, true);
      apply_entry_times(*time, node.inode);
    }
    if (may_match) evaluate_entry(parent, name, node.inode, /*has_one_name=*/true);
    if (!parent.is_searchable || !check_listing(node).is_ok())
      return add_failure(parent, name, EACCES);
    Frame frame{&parent, name, node, parent.depth + 1, is_searchable(node)};
    if (!may_read_ || frame.depth >= kMaxSliceDepth) return add_remainder(frame, {});
    scan_directory(frame, {});
  }

  // The client sums a file with a separate inode, which may have further names.
  void evaluate_entry(Frame& frame, std::string_view name, Inode& inode, bool has_one_name) {
    Attributes& attributes = inode.attributes;
    // As for a stat: in a snapshot, only unsettled writers count.
    if (attributes.writer_count > 0 && reader_.get_snapshot() != 0 &&
        inode.file_state->is_settled()) {
      attributes.writer_count = 0;
    }
    if (!query_.condition.matches_attributes(attributes)) return;
    if (!query_.grouping || !has_one_name) return add_match(frame, name, attributes);
    const uint64_t key = slice_.sums_each_subdirectory
                             ? register_top_subdirectory(frame)
                             : compute_usage_key(*query_.grouping, attributes, query_.now_ns);
    const auto [entry, is_new] = sums_.try_emplace(key);
    if (is_new) work_ += kReplyElementWork;
    entry->second.add_inode(attributes);
  }

  uint32_t register_top_subdirectory(Frame& frame) {
    Frame* ancestor = &frame;
    while (ancestor->depth > 1) ancestor = ancestor->parent;
    return register_directory(*ancestor, false);
  }

  // Returns the index of the directory in the result.
  uint32_t register_directory(Frame& frame, bool needs_handle) {
    if (frame.parent == nullptr) return 0;
    if (!frame.index) frame.index = add_directory(*frame.parent, frame.name);
    Handle& handle = result_.directories[*frame.index - 1].handle;
    if (needs_handle && handle.empty()) {
      const Node& node = frame.node;
      handle = export_handle(
          encode_directory_handle({node.get_inode_number(), node.key}, node.inode.placement));
      work_ += handle.size();
    }
    return *frame.index;
  }

  uint32_t add_directory(Frame& parent, std::string_view name) {
    const uint32_t parent_index = register_directory(parent, false);
    result_.directories.push_back({parent_index, std::string(name)});
    work_ += kReplyElementWork + name.size();
    return static_cast<uint32_t>(result_.directories.size());
  }

  void add_failure(Frame& parent, std::string_view name, int error) {
    add_directory(parent, name);
    result_.directories.back().error = error;
  }

  void add_match(Frame& frame, std::string_view name, const Attributes& attributes) {
    append_encoded(result_.matches, SliceMatch{register_directory(frame, query_.includes_handles),
                                               name, export_inode_number(attributes.inode_number),
                                               static_cast<uint8_t>(attributes.mode >> 12)});
    if (!has_match_attributes(query_)) return;
    MatchAttributes copy;
    copy_match_attributes(attributes, copy);
    append_encoded(result_.matches, copy);
  }

  Handle export_handle(Handle handle) const {
    if (reader_.get_snapshot() != 0) handle = make_snapshot_handle(reader_.get_snapshot(), handle);
    return issue_handle(context_.execution, std::move(handle));
  }
  uint64_t export_inode_number(uint64_t inode_number) const {
    const Era snapshot = reader_.get_snapshot();
    if (snapshot == 0) return inode_number;
    return context_.execution.repeats_low_inode_bits()
               ? make_snapshot_inode_number(snapshot, inode_number)
               : toggle_snapshot_inode_number(snapshot, inode_number);
  }

  ShardId find_owner(const Frame& frame, uint64_t hash) const {
    return reader_.find_owner(make_hash_boundary(frame.node.inode.placement, hash));
  }

  void add_remainder(Frame& frame, const HashInterval& interval) {
    result_.remainders.push_back({register_directory(frame, true), interval.first_hash,
                                  interval.last_hash, find_owner(frame, interval.first_hash)});
    work_ += kReplyElementWork;
  }

  void add_unresolved_entry(Frame& frame, std::string_view name, const InodeAddress& address,
                            bool may_match, bool is_directory) {
    mark_trace_point("query.unresolved_entry");
    Handle handle = encode_handle(address);
    if (context_.resolver.is_confined() && !is_directory)
      append_handle_entry(handle, {frame.node.get_address(), std::string(name)});
    work_ += kReplyElementWork + name.size() + handle.size();
    result_.unresolved_entries.push_back(
        {register_directory(frame, query_.includes_handles), std::string(name),
         export_handle(std::move(handle)), may_match, reader_.find_owner(address.key),
         !is_directory && !context_.resolver.is_confined() && reader_.get_snapshot() == 0});
  }

  OperationContext& context_;
  const ScanSlice& slice_;
  const QuerySpecification& query_;
  const Glob& glob_;
  LocalReader reader_{context_.execution};
  const uint64_t max_work_ = reader_.get_turn_limit() / kSliceCountPerTurn;
  SliceResult result_;
  absl::btree_map<uint64_t, Usage> sums_;
  uint64_t work_ = 0;
  uint64_t glob_step_count_ = 0;
  bool may_read_ = true;
};

Result<Glob> parse_glob(std::string_view pattern) {
  try {
    return Glob(pattern);
  } catch (const std::invalid_argument&) {
    return Status{EINVAL};
  }
}

}  // namespace

Status convert_listing_to_slice(const Request& request, const Execution& execution,
                                Response& response) try {
  const Glob glob(decode_strictly<ScanSlice>(request.value).query.name_glob);
  SliceResult result{response.entries.size()};
  uint64_t step_count = 0;
  for (const DirectoryEntry& entry : std::exchange(response.entries, {})) {
    result.unresolved_entries.push_back({0, entry.name, issue_handle(execution, entry.handle),
                                         glob.matches_name(entry.name, step_count)});
  }
  response.value = encode(result);
  return {};
} catch (const DecodeError&) {
  return {EINVAL};
} catch (const std::invalid_argument&) {
  return {EINVAL};
}

Status execute_scan_slice(OperationContext& context) {
  ASSIGN_OR_RETURN(slice, decode_argument<ScanSlice>(context));
  if (slice.last_hash < context.request.cookie || slice.query.grouping > UsageGrouping::kDirectory)
    return {EINVAL};
  ASSIGN_OR_RETURN(glob, parse_glob(slice.query.name_glob));
  ASSIGN_OR_RETURN(directory, context.resolver.resolve_node(context.request.location, false));
  if (!directory.inode.is_directory()) return {ENOTDIR};
  if (!context.execution.is_in_snapshot())
    RETURN_IF_ERROR(check_path_guard(context, slice.guard, directory));
  return SliceScanner(context, slice, glob).scan_slice(directory);
}

}  // namespace canopy
