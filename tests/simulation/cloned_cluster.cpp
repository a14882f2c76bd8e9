#include "simulation/cloned_cluster.h"

#include "coordination/map_ancestry.h"

namespace wintrail {

void run_cloned_cluster_round(CheckedCluster& cluster, FaultInjector& injector, uint64_t seed) {
  SeededRandom random(seed);
  const Duration interval = cluster.get_options().replica.announcement_interval;
  injector.stop_operator();
  cluster.disable_checks();
  for (const NodeId node : cluster.get_nodes()) cluster.kill_node(node);
  const StoreImage store_image = cluster.get_store().get_image();
  std::map<NodeId, DiskImage> disk_images;
  for (const NodeId node : cluster.get_nodes()) disk_images[node] = cluster.get_disk(node).take_image();
  for (const NodeId node : cluster.get_nodes()) cluster.start_node(node);
  cluster.run_for(10s);
  cluster.run_for(random.draw_duration(2 * interval, 5 * interval));

  cluster.print_trace("fault: a copy of the disks and the store starts");
  cluster.count_event("cloned cluster");
  for (const auto& [node, image] : disk_images) cluster.replace_disk(node, image);
  const auto original_objects = cluster.get_bucket().objects;
  cluster.roll_back_store(store_image);
  for (const NodeId node : cluster.get_nodes()) cluster.start_node(node);
  cluster.run_for(15s);
  (void)cluster.run_call(cluster.update_map(random.draw_element(cluster.get_nodes()), [](ClusterMap& map) {
    map.assign_retention_setting({get_next_retention_version(map), 1s});
    map.is_expiry_suspended = false;
  }));
  if (random.draw_bool(0.4)) injector.start_lossless_faults();
  cluster.run_for(10s);
  injector.stop_faults();
  cluster.run_for(20s);
  for (const auto& [name, object] : original_objects) {
    if (!is_announcement(name) && !cluster.get_bucket().objects.contains(name))
      cluster.get_checker().report_violation("objects: a copy of the cluster has deleted {}", name);
  }
}

}  // namespace wintrail
