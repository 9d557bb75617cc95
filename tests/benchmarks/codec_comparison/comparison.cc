// Compares the codec with Protocol Buffers and FlatBuffers. See run.sh.
#include <valgrind/callgrind.h>

#include <chrono>
#include <cstdio>

#include "base/check.h"
#include "messages.pb.h"
#include "messages_generated.h"
#include "migration/handoff.h"
#include "model/record.h"
#include "replication/messages.h"

namespace canopy {

struct Reply {
  ReplyHeader header;
  Response response;
};
CANOPY_FIELDS(Reply, header, response)

void assign_bytes(std::string_view& output, std::string_view bytes) { output = bytes; }
void assign_bytes(std::string& output, std::string_view bytes) {
  output.clear();
  if (!bytes.empty()) output.append(bytes);
}

#include "conversions.inc"

void escape_value(const void* pointer) { asm volatile("" : : "g"(pointer) : "memory"); }

// Under callgrind, dumps the instruction count of 1,000 calls. Otherwise prints the time of one.
void measure_step(const std::string& label, size_t byte_count, const auto& step) {
  const size_t count = RUNNING_ON_VALGRIND ? 1000 : 200'000'000 / (byte_count + 100);
  step();
  const auto start = std::chrono::steady_clock::now();
  CALLGRIND_ZERO_STATS;
  for (size_t index = 0; index < count; ++index) step();
  CALLGRIND_DUMP_STATS_AT(label.c_str());
  const std::chrono::duration<double, std::nano> time = std::chrono::steady_clock::now() - start;
  std::printf("%s bytes=%zu ns=%.0f\n", label.c_str(), byte_count, time.count() / count);
}

// Every codec reuses its buffers and objects. The "-native" steps omit the conversion from and to
// Canopy's structs.
template <typename Proto, typename Flat, typename T>
void compare_codecs(const std::string& name, const T& value) {
  const std::string expected = encode(value);
  T output;
  const auto measure_codec = [&](const char* codec, const auto& write, const auto& read) {
    const std::string bytes(write());
    measure_step(name + " " + codec + " encode", bytes.size(),
                 [&] { escape_value(write().data()); });
    output = {};
    measure_step(name + " " + codec + " decode", bytes.size(), [&] {
      read(bytes);
      escape_value(&output);
    });
    if (std::string_view(codec).ends_with("native")) return;
    CHECK_INVARIANT(encode(output) == expected, "{} changed the message {}", codec, name);
  };

  ByteBuffer buffer;
  measure_codec(
      "canopy",
      [&] {
        escape_value(&value);
        buffer.clear_bytes();
        append_encoded(buffer, value);
        return buffer.get_bytes();
      },
      [&](std::string_view bytes) { decode_into(bytes, output); });

  Proto message;
  const auto serialize = [&] {
    const size_t size = message.ByteSizeLong();
    buffer.clear_bytes();
    char* start = buffer.reserve_bytes(size);
    message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(start));
    return std::string_view(start, size);
  };
  const auto parse = [&](std::string_view bytes) {
    CHECK_INVARIANT(message.ParseFromArray(bytes.data(), bytes.size()), "invalid {}", name);
  };
  measure_codec(
      "protobuf",
      [&] {
        to_proto(value, message);
        return serialize();
      },
      [&](std::string_view bytes) {
        parse(bytes);
        from_proto(message, output);
      });
  measure_codec("protobuf-native", serialize, parse);

  flatbuffers::FlatBufferBuilder builder;
  const auto build = [&] {
    builder.Clear();
    builder.Finish(to_flat(builder, value));
    return std::string_view(reinterpret_cast<char*>(builder.GetBufferPointer()), builder.GetSize());
  };
  const auto verify = [&](std::string_view bytes) {
    flatbuffers::Verifier verifier(reinterpret_cast<const uint8_t*>(bytes.data()), bytes.size());
    CHECK_INVARIANT(verifier.VerifyBuffer<Flat>(nullptr), "invalid {}", name);
  };
  measure_codec("flatbuffers", build, [&](std::string_view bytes) {
    verify(bytes);
    from_flat(*flatbuffers::GetRoot<Flat>(bytes.data()), output);
  });
  measure_codec("flatbuffers-native", build, verify);
}

void compare_messages() {
  constexpr Nanoseconds kNowNs = 1'799'430'000'123'456'789;
  constexpr uint64_t kInodeNumber = uint64_t{17} << 44 | 1'234'567;
  const AttemptId id{{0x9e3779b97f4a7c15, 37, 12'345}};
  std::string placement;
  for (const char* name : {"projects", "p17", "run-0042", "task-00123"})
    append_predicted_step(placement, name);
  const std::string key = make_entry_key(placement, "part-00017.out");
  const std::string anchor(round_down_to_boundary(key));

  for (const bool is_create : {true, false}) {
    const std::string name = is_create ? "create" : "stat";
    compare_codecs<pb::ClientRequest, fb::ClientRequest>(
        name + "-request",
        ClientRequest{
            .id = id,
            .anchor = anchor,
            .logical_time_ms = 86'400'000,
            .hybrid_time_ns = kNowNs,
            .request = {.operation = is_create ? Operation::kCreate : Operation::kStat,
                        .location = {{}, "/projects/p17/run-0042/task-00123/part-00017.out"},
                        .flags = is_create ? kExclusive : kFollowSymlink,
                        .mode = is_create ? 0644U : 0,
                        .credentials = {1000, 1000}}});
    compare_codecs<pb::Reply, fb::Reply>(
        name + "-reply",
        Reply{{.id = id, .shard = 17, .logical_time_ms = 86'400'000, .hybrid_time_ns = kNowNs},
              {.attributes = {kInodeNumber, S_IFREG | 0644, 1, 1000, 1000,
                              is_create ? 0U : 1'000'000, 0, kNowNs, kNowNs, kNowNs},
               .handle = encode_handle({kInodeNumber, key}),
               .created = is_create}});
  }

  // The redo of a create is about 170 bytes, and a moved record about 50.
  const std::string payload(1 << 20, 'x');
  for (const size_t create_count : {1, 200}) {
    compare_codecs<pb::Append, fb::Append>(
        "append-" + std::to_string(create_count),
        Append{0x9e3779b97f4a7c15,
               {{3, 5'000'000}, {{3, std::string_view(payload).substr(0, 170 * create_count)}}},
               4'999'999,
               4'999'990,
               5'000'001,
               6'000'000});
  }
  compare_codecs<pb::Handoff, fb::Handoff>(
      "handoff", Handoff{.row = {get_prefix_range(placement), {17, 5}},
                         .reason = MoveReason::kHeat,
                         .record_count = 1000,
                         .records = std::string_view(payload).substr(0, 50'000),
                         .retry_records = std::vector<KeyValue>(
                             100, {payload.substr(0, 12), payload.substr(0, 70)}),
                         .retry_watermark_ms = 86'000'000,
                         .allocated_inode_count = 1'234'567});
}

}  // namespace canopy

int main() { canopy::compare_messages(); }
