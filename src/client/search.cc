// The tree queries of canopy/client.h.
#include "canopy/client.h"
#include "client/client_thread.h"
#include "client/tree_query.h"

namespace canopy {

struct Search::State {
  State(Client owner, const std::string& top_path, const FindOptions& options,
        std::optional<UsageGrouping> grouping)
      : client(std::move(owner)),
        path(top_path),
        query(QueryTransport(std::bind_front(&Client::submit_request, &client)), path, options,
              grouping,
              {[this](std::string_view entry_path, const Attributes& attributes) {
                 entries.push_back({std::string(entry_path), 0, attributes});
               },
               [this](const std::string& entry_path, int error) {
                 entries.push_back({entry_path, error});
               }}) {}

  Client client;
  const std::string path;
  TreeQuery query;
  std::vector<FoundEntry> entries;
  bool is_finished = false;
};

Search::Search(std::unique_ptr<State> state) : state_(std::move(state)) {}
Search::Search(Search&&) noexcept = default;
Search& Search::operator=(Search&&) noexcept = default;
Search::~Search() = default;

bool Search::is_finished() const { return state_->is_finished; }
uint64_t Search::get_examined_count() const { return state_->query.get_examined_count(); }

std::vector<FoundEntry> Search::read_entries() {
  if (state_->is_finished) return {};
  ClientThread& thread = *state_->client.thread_;
  state_->is_finished = true;  // Also after an exception.
  if (thread.is_current_thread()) return {{state_->path, EDEADLK}};
  const auto call = thread.begin_blocking_call();
  state_->is_finished = !state_->query.run_step();
  return std::exchange(state_->entries, {});
}

TreeUsage Search::take_usage() { return state_->query.take_usage(); }

Search Client::find_entries(const std::string& path, const FindOptions& options) const {
  return Search(std::make_unique<Search::State>(*this, path, options, std::nullopt));
}

Search Client::start_usage_search(const std::string& path, const EntryFilter& filter,
                                  UsageGrouping grouping) const {
  return Search(std::make_unique<Search::State>(*this, path, FindOptions{filter}, grouping));
}

TreeUsage Client::measure_usage(const std::string& path, const EntryFilter& filter,
                                UsageGrouping grouping) const {
  const auto call = thread_->begin_blocking_call();
  Search search = start_usage_search(path, filter, grouping);
  std::vector<FoundEntry> errors;
  while (!search.is_finished())
    std::ranges::move(search.read_entries(), std::back_inserter(errors));
  TreeUsage report = search.take_usage();
  report.errors = std::move(errors);
  return report;
}

}  // namespace canopy
