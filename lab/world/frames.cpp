#include "lab/world/frames.h"

#include <algorithm>

namespace meshtime::lab {

const Bytes& AirFrame::bytes_for(DeviceId receiver) const {
  for (const Face& face : faces) {
    if (std::find(face.receivers.begin(), face.receivers.end(), receiver) != face.receivers.end())
      return face.bytes;
  }
  return bytes;
}

std::size_t AirFrame::air_bytes() const {
  std::size_t longest = bytes.size();
  for (const Face& face : faces) longest = std::max(longest, face.bytes.size());
  return longest;
}

}  // namespace meshtime::lab
