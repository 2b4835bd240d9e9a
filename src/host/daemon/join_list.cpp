#include "host/daemon/join_list.h"

namespace meshtime {

void JoinList::add(const JoinRequest& request, Counter now) {
  std::deque<Heard>* part = &heard_[request.heard_by];
  size_ -= std::erase_if(
      *part, [&](const Heard& each) { return each.key == request.key || now - each.at > kListedFor; });
  part->push_back({request.key, now});
  if (++size_ > kMaxRequests) {
    part = &std::ranges::max_element(heard_, {}, [](const auto& each) { return each.second.size(); })->second;
  } else if (part->size() <= kMaxHeardByOne) {
    return;
  }
  part->pop_front();
  --size_;
}

ipc::Newcomers JoinList::list(Counter now) const {
  std::map<PublicKey, ipc::Newcomers::Request> by_key;
  for (const auto& [device, part] : heard_) {
    for (const auto& [key, at] : part) {
      if (now - at > kListedFor) continue;
      auto& request = by_key.try_emplace(key, ipc::Newcomers::Request{key, now - at}).first->second;
      request.age = std::min(request.age, now - at);
      request.heard_by.push_back(device);
    }
  }
  ipc::Newcomers all;
  for (auto& [key, request] : by_key) all.requests.push_back(std::move(request));
  std::ranges::sort(all.requests, {}, &ipc::Newcomers::Request::age);
  return all;
}

}  // namespace meshtime
