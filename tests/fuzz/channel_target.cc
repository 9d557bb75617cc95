// Passes arbitrary bytes to the check of a channel batch, and imports the slot lists that it
// accepts.
#include "channel/missing_slots.h"
#include "fuzz/fuzz_target.h"
#include "migration/handoff.h"
#include "shard/channel_batch_check.h"

namespace canopy::fuzz {
namespace {

std::vector<std::string> make_corpus() {
  std::string placement;
  append_predicted_step(placement, "a");
  SlotListBuilder builder(/*exporter=*/1);
  builder.add_slot(make_slot("", 0));
  for (uint32_t index = 0; index < 130; ++index) builder.add_slot(make_slot(placement, 9 * index));
  std::string child_placement = placement;
  append_predicted_step(child_placement, "file");
  SlotListBuilder child_builder(/*exporter=*/1);
  child_builder.add_slot(make_slot(child_placement, 7));
  MutationBatch batch;
  batch.add_put(Table::kEntry, make_entry_key(placement, "file"), "value");
  const std::string records = batch.take_bytes();
  return {encode(Handoff::kType, Handoff{.row = {get_prefix_range(""), {0, 2}},
                                         .deferred_slots = builder.take_lists()}),
          encode(DeferredEntries::kType,
                 DeferredEntries{
                     2, false, records, {{child_placement, {1}}}, child_builder.take_lists()})};
}

bool run_batch(std::string_view messages) {
  try {
    check_channel_messages(messages);
  } catch (const DecodeError&) {
    return false;
  }
  Decoder decoder(messages);
  if (decoder.is_at_end() || decoder.read<PeerMessageType>() != Handoff::kType) return true;
  const auto handoff = decoder.read<Handoff>();
  StateStore state;
  LoggedStore store(state);
  MissingSlots missing_slots(store);
  missing_slots.replace_slots({}, handoff.deferred_slots);
  missing_slots.replace_slots(missing_slots.list_slots(handoff.row.range, SIZE_MAX), {});
  CHECK_INVARIANT(missing_slots.is_empty(), "a slot lies outside its handoff");
  return true;
}

}  // namespace

const FuzzTarget kChannelTarget{"channel", make_corpus, &Mutator::mutate_bytes, run_batch, 20'000};

}  // namespace canopy::fuzz
