/* Deferred trees and their unlogged copies: a listed slot covers its subtree, a call gets a copy
 * that may be late or repeated, and the exporter's outdated entries still move through the channel.
 * Follows src/migration/deferred_sender.cc and importer.cc. deferral.pml has the locks and scans.
 *
 * Two shards. Slot 0 is a directory, and the other slots are in it. Sets of slots are bit masks. A
 * value of 0 is an absent entry. A turn is atomic and durable, and the exporter may answer any
 * request at any time, which covers the requests that a failover has outdated. */
#include "common.pml"

#define ALL_SLOTS (BIT(SLOT_COUNT) - 1)
#define MAX_MESSAGE_COUNT 2
#define WITHOUT(set, removed) ((set) & (ALL_SLOTS ^ (removed)))
#define TREE(slot) ((slot) == 0 -> ALL_SLOTS : BIT(slot))
#define COVERED(listed) (CONTAINS(listed, 0) -> ALL_SLOTS : (listed))
#define self shards[shard]
#define peer shards[1 - shard]

typedef Message {
  byte range; /* Of a Handoff; 0 for DeferredEntries. */
  byte generation, listed;
  byte values[SLOT_COUNT];
}

typedef Shard {
  byte rows, listed, deferred;
  byte values[SLOT_COUNT];
  byte generations[SLOT_COUNT]; /* Of a listed slot, or of a deferred range. */
  byte outbox_size;
  Message outbox[MAX_MESSAGE_COUNT];
  Message copy; /* The last one that it has sent. It can arrive any number of times. */
}

Shard shards[2];
byte decided_values[SLOT_COUNT];
byte move_count, write_count;

hidden byte read_is_current, parent_is_first, cut_is_complete, everything_finishes;
hidden byte member, position, other, present, taken, arrived, found, found_count, cut_generation;

inline collect_present(scanned) {
  present = 0;
  FOR_EACH(member, SLOT_COUNT)
    WHEN(CONTAINS(scanned, member) && self.values[member] != 0) present = present | BIT(member) END_WHEN
  END_FOR
}

inline count_value(stored) {
  WHEN(stored != 0) found = stored; found_count++ END_WHEN
}

/* ProtocolState and DeferredEntryIndex: a cut has each entry once, with its current value. */
inline check_cut() {
  FOR_EACH(member, SLOT_COUNT)
    found = 0; found_count = 0;
    FOR_EACH(other, 2)
#define source shards[other]
#define target shards[1 - other]
#define queued source.outbox[position]
      WHEN(CONTAINS(source.rows, member)) count_value(source.values[member]) END_WHEN;
      cut_generation = 0;
      WHEN(CONTAINS(COVERED(target.listed), member))
        cut_generation = target.generations[(CONTAINS(target.listed, 0) -> 0 : member)]
      END_WHEN;
      FOR_EACH(position, source.outbox_size)
        WHEN(queued.range != 0)
          count_value(queued.values[member]);
          WHEN(CONTAINS(COVERED(queued.listed), member)) cut_generation = queued.generation END_WHEN
        END_WHEN
      END_FOR;
      WHEN(cut_generation != 0)
        WHEN(CONTAINS(source.deferred, member)) count_value(source.values[member]) END_WHEN;
        FOR_EACH(position, source.outbox_size)
          WHEN(queued.range == 0 && queued.generation == cut_generation)
            count_value(queued.values[member])
          END_WHEN
        END_FOR
      END_WHEN
    END_FOR;
    CHECK(cut_is_complete, found_count <= 1 && found == decided_values[member])
  END_FOR
}

inline fill_message(output, new_range, new_generation, new_listed, erases) {
  output.range = new_range;
  output.generation = new_generation;
  output.listed = new_listed;
  FOR_EACH(member, SLOT_COUNT)
    output.values[member] = (CONTAINS(taken, member) -> self.values[member] : 0);
    WHEN(erases && CONTAINS(taken, member)) self.values[member] = 0 END_WHEN
  END_FOR
}

/* classify_range. The slots in `required` are copied, as is a directory whose tree is divided. */
inline export_range(required) {
  move_count++;
  collect_present(slots);
  taken = present & ((slots == ALL_SLOTS -> required : required | BIT(0)));
  present = WITHOUT(present, taken);
  present = (CONTAINS(present, 0) -> BIT(0) : present);
  fill_message(self.outbox[self.outbox_size], slots, move_count, present, true);
  self.outbox_size++;
  self.rows = WITHOUT(self.rows, slots);
  WHEN(present != 0)
    self.deferred = self.deferred | slots;
    FOR_EACH(member, SLOT_COUNT)
      WHEN(CONTAINS(slots, member)) self.generations[member] = move_count END_WHEN
    END_FOR
  END_WHEN;
  check_cut()
}

/* DeferredSender::add_tree: the entries in `required`, and the list of the tree's other ones. */
inline add_tree(message, required, erases) {
  taken = TREE(slot) & self.deferred;
  collect_present(taken);
  FOR_EACH(member, SLOT_COUNT)
    WHEN(self.generations[member] != self.generations[slot]) present = WITHOUT(present, BIT(member)) END_WHEN
  END_FOR;
  taken = present & (required);
  fill_message(message, 0, self.generations[slot], WITHOUT(present, taken), erases)
}

inline move_tree(required) {
  add_tree(self.outbox[self.outbox_size], required, true);
  self.outbox_size++;
  check_cut()
}

/* import_deferred_entries. */
inline import_entries(message, is_copy) {
  arrived = 0;
  FOR_EACH(member, SLOT_COUNT)
    other = (CONTAINS(self.listed, 0) -> 0 : member);
    WHEN(message.values[member] != 0 && !CONTAINS(arrived, member) && CONTAINS(self.listed, other))
#ifndef NO_GENERATION_CHECK
      WHEN(self.generations[other] == message.generation)
#else
      WHEN(true)
#endif
        CHECK(parent_is_first, other == member || is_copy);
        WHEN(other == member) arrived = arrived | TREE(member) END_WHEN
      END_WHEN
    END_WHEN
  END_FOR;
#ifdef NO_MISSING_CHECK
  FOR_EACH(member, SLOT_COUNT)
    WHEN(message.values[member] != 0) arrived = arrived | (BIT(member) & self.rows) END_WHEN
  END_FOR;
#endif
  self.listed = WITHOUT(self.listed, arrived) | (message.listed & arrived);
  FOR_EACH(member, SLOT_COUNT)
    WHEN(CONTAINS(arrived, member))
      self.values[member] = message.values[member];
      self.generations[member] = (CONTAINS(self.listed, member) -> message.generation : 0)
    END_WHEN
  END_FOR
}

/* DeferredSender::remove_range, and import_handoff. */
inline import_handoff(message) {
  self.rows = self.rows | message.range;
  self.listed = self.listed | message.listed;
  self.deferred = WITHOUT(self.deferred, message.range);
  FOR_EACH(member, SLOT_COUNT)
    WHEN(CONTAINS(message.range, member))
#ifndef NO_OUTDATED_ERASURE
      self.values[member] = 0;
#endif
      WHEN(message.values[member] != 0) self.values[member] = message.values[member] END_WHEN;
      self.generations[member] = (CONTAINS(message.listed, member) -> message.generation : 0)
    END_WHEN
  END_FOR
}

inline receive_message() {
#define first peer.outbox[0]
#define second peer.outbox[1]
  if
  :: first.range != 0 -> import_handoff(first)
  :: else -> import_entries(first, false)
  fi;
  peer.outbox_size--;
  first.range = second.range; second.range = 0;
  first.generation = second.generation; second.generation = 0;
  first.listed = second.listed; second.listed = 0;
  FOR_EACH(member, SLOT_COUNT) first.values[member] = second.values[member]; second.values[member] = 0 END_FOR
}

inline check_reads() {
  FOR_EACH(member, SLOT_COUNT)
    CHECK(read_is_current, !CONTAINS(WITHOUT(self.rows, COVERED(self.listed)), member) ||
                           self.values[member] == decided_values[member])
  END_FOR;
  check_cut()
}

inline write_slot(value) {
  self.values[slot] = value;
  decided_values[slot] = value;
  write_count++;
  check_cut()
}

#define MAY_SEND (self.outbox_size < MAX_MESSAGE_COUNT)
#define IS_DEFERRED(slot) (CONTAINS(self.deferred, slot) && self.values[slot] != 0)

proctype run_slot(byte shard; byte slot) {
  do
#define MAY_WRITE (write_count < WRITE_COUNT && CONTAINS(WITHOUT(self.rows, COVERED(self.listed)), slot))
  :: d_step { MAY_WRITE -> write_slot(write_count + 2) }
  :: d_step { MAY_WRITE -> write_slot(0) }
  :: d_step { IS_DEFERRED(slot) -> add_tree(self.copy, BIT(slot), false) }
  :: d_step { slot == 0 && IS_DEFERRED(slot) -> add_tree(self.copy, BIT(0) | BIT(1), false) }
#ifndef NO_PARENT_FIRST
#define MAY_MOVE (MAY_SEND && IS_DEFERRED(slot) && (slot == 0 || !IS_DEFERRED(0) || self.generations[0] != self.generations[slot]))
#else
#define MAY_MOVE (MAY_SEND && IS_DEFERRED(slot))
#endif
  :: d_step { MAY_MOVE -> move_tree(BIT(slot)) }
  :: d_step { MAY_MOVE && slot == 0 -> move_tree(ALL_SLOTS) }
  od
}

proctype run_range(byte shard; byte slots) {
  do
#define MAY_EXPORT (move_count < MOVE_COUNT && MAY_SEND && IS_SUBSET(slots, WITHOUT(self.rows, COVERED(self.listed))))
  :: d_step { MAY_EXPORT -> export_range(0) }
  :: d_step { MAY_EXPORT -> export_range(BIT(0)) }
  :: d_step { MAY_EXPORT -> export_range(ALL_SLOTS) }
  od
}

proctype run_link(byte shard) {
  do
  :: d_step { peer.outbox_size > 0 -> receive_message(); check_reads() }
  :: d_step { self.listed != 0 && peer.copy.generation != 0 -> import_entries(peer.copy, true); check_reads() }
  od
}

init {
  byte shard, slot, slots;
  atomic {
    FOR_EACH(slot, SLOT_COUNT) shards[0].values[slot] = 1; decided_values[slot] = 1 END_FOR;
    shards[0].rows = ALL_SLOTS;
    FOR_EACH(shard, 2)
      run run_link(shard);
      FOR_EACH(slot, SLOT_COUNT) run run_slot(shard, slot) END_FOR;
      FOR_EACH(slots, ALL_SLOTS + 1)
        WHEN(slots != 0 && slots != 5) run run_range(shard, slots) END_WHEN /* 5 is no range. */
      END_FOR
    END_FOR
  }
  timeout;
  d_step {
    FOR_EACH(shard, 2)
      collect_present(ALL_SLOTS);
      CHECK(everything_finishes, self.listed == 0 && IS_SUBSET(present, self.rows))
    END_FOR
  }
}
