// Trails against power cuts.
#include <gtest/gtest.h>

#include <set>

#include "device/evidence/dense_trail.h"
#include "device/evidence/trail.h"
#include "device/log/test_mesh.h"

namespace meshtime {
namespace {

using Made = std::multiset<std::tuple<NoteKind, BootId, std::int64_t>>;

void gather(const Note& note, Made& found) {
  if (note.kind == NoteKind::trail) {
    for (const Trail& trail : decode_trails(note.body))
      found.emplace(note.kind, trail.answer.boot, trail.round);
  } else if (note.kind == NoteKind::links) {
    const DenseNote dense = decode_dense_note(note.body).value_or(DenseNote{});
    for (const DenseTrail& trail : dense.trails) found.emplace(note.kind, dense.boot, trail.round);
  }
}

TEST(Trails, EachIsSignedExactlyOnceHoweverOftenThePowerFails) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    LogMesh mesh(3);
    LogMesh::Node& node = mesh.nodes[0];
    std::vector<BootId> boots{node.boot};
    Made made;
    for (std::int64_t round = 1; round <= 40; ++round) {
      const bool dense = random.below(2) == 0;
      KeeperOutput output;
      if (dense) output.dense_trails = {encode(DenseNote{node.boot, {{.round = round}}})};
      if (!dense) output.trails = {encode_trail({.answer = {.boot = node.boot}, .round = round})};
      made.emplace(dense ? NoteKind::links : NoteKind::trail, node.boot, round);
      node.log->keep(output, {}, node.now());
      mesh.run(3 * kSecond);
      // Some starts are too short to write anything.
      for (int cuts = round == 40 ? 1 : static_cast<int>(random.below(10)) - 7; cuts > 0; --cuts) {
        mesh.stop(0);
        mesh.start(0);
        boots.push_back(node.boot);
        mesh.run(cuts > 1 ? random.below(20 * kMillisecond) : kSecond);
      }
    }
    Made found;
    const auto take = [&](const Entry& entry) {
      for (const Note& note : entry.notes) gather(note, found);
    };
    for (const BootId boot : boots)
      walk_log(node.disk.view(), {{0, boot, Stream::journal}, 0, kMaxSeq}, {.on_entry = take});
    ASSERT_EQ(found, made) << seed;
  }
}

}  // namespace
}  // namespace meshtime
