#include "device/roster/amendments.h"

namespace meshtime {

Problem Amendments::add(roster_format::Change change, std::uint32_t version, ByteView items, DeviceId size) {
  Block block{items, version};
  roster_format::Items walk(change, items);
  bool sound = true;
  while (sound && walk.next()) {
    if (walk.device() >= size) return Problem("device ", walk.device(), " is not in the roster");
    sound = roster_format::is_sound(change, walk.device(), walk.value(), size);
    block.lowest = std::min(block.lowest, walk.device());
    block.highest = std::max(block.highest, walk.device());
  }
  if (!sound || !walk.done()) return Problem("version ", version, " of the roster is malformed");
  blocks_[change].push_back(block);
  return {};
}

void Amendments::drop_after(std::uint32_t version) {
  for (auto& [change, blocks] : blocks_)
    std::erase_if(blocks, [&](const Block& block) { return block.version > version; });
}

}  // namespace meshtime
