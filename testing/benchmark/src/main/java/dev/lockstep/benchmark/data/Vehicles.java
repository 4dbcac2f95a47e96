package dev.lockstep.benchmark.data;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The vehicles of one dataset of the workload {@code telemetry}, numbered consecutively by tenant.
 * All report at the same rate, so a tenant's size is its vehicle count. Immutable.
 */
public final class Vehicles {
  /** The distinct session keys of a vehicle in one table. */
  public static final int SESSIONS_PER_VEHICLE = 32;

  /** With 200 writers of 500 tenants there are about 504,000 vehicles, of which this is 0.1%. */
  private static final int MAX_VEHICLES_PER_TENANT = 500;

  /** The vehicle count of the tenant with rank 1 among those of an average writer. */
  private static final double ZIPF_FACTOR = 327;

  private static final int SESSION_KEY_SHIFT = 16;

  private final int[] firstVehicleByTenant;
  private final int[] tenantByVehicle;
  private final int[][] vehiclesByWriter;

  /** Tenant sizes follow Zipf's law, and are independent of a tenant's id and writer. */
  public Vehicles(Dataset dataset) {
    int writerCount = dataset.writerCount();
    List<Integer> ranks =
        IntStream.range(0, dataset.tenantCount()).boxed().collect(Collectors.toList());
    Collections.shuffle(ranks, new SplittableRandom(dataset.index()));
    firstVehicleByTenant = new int[ranks.size() + 1];
    for (int tenant = 0; tenant < ranks.size(); tenant++) {
      long size = Math.round(ZIPF_FACTOR * writerCount / (ranks.get(tenant) + 0.5));
      firstVehicleByTenant[tenant + 1] =
          firstVehicleByTenant[tenant] + Math.clamp(size, 1, MAX_VEHICLES_PER_TENANT);
    }
    tenantByVehicle = new int[firstVehicleByTenant[ranks.size()]];
    for (int tenant = 0; tenant < ranks.size(); tenant++) {
      Arrays.fill(tenantByVehicle, getFirstVehicle(tenant), getFirstVehicle(tenant + 1), tenant);
    }
    vehiclesByWriter = new int[writerCount][];
    Arrays.setAll(vehiclesByWriter, this::shuffleVehiclesOfWriter);
  }

  public int getCount() {
    return tenantByVehicle.length;
  }

  /** Returns the end of the previous tenant's vehicles. {@code tenant} may be the tenant count. */
  public int getFirstVehicle(int tenant) {
    return firstVehicleByTenant[tenant];
  }

  public int getTenant(int vehicle) {
    return tenantByVehicle[vehicle];
  }

  public int getCountOfWriter(int writer) {
    return vehiclesByWriter[writer].length;
  }

  /** Returns a vehicle of {@code writer}. Consecutive indexes belong to unrelated tenants. */
  public int getVehicleOfWriter(int writer, int index) {
    return vehiclesByWriter[writer][index];
  }

  /**
   * Returns the start of the one hour of history in which events of {@code vehicle} may be
   * replaced. The model thus needs one hourly cell for each vehicle, instead of thousands.
   */
  public static long getReplaceableHour(int vehicle, int historyDayCount) {
    return Timeline.HISTORY_END - (1 + hashId(vehicle) % (24L * historyDayCount)) * Timeline.HOUR;
  }

  /** Returns {@link Row#noise} for a session, with the low bits of {@code randomBits}. */
  public static long encodeSession(int vehicle, int session, long randomBits) {
    long key = (long) vehicle * SESSIONS_PER_VEHICLE + session;
    return key << SESSION_KEY_SHIFT | (randomBits & ((1 << SESSION_KEY_SHIFT) - 1));
  }

  /** Returns the index of a session among those of all vehicles. */
  public static int decodeSessionKey(long noise) {
    return (int) (noise >>> SESSION_KEY_SHIFT);
  }

  /** Maps distinct non-negative values to distinct non-negative values without order. */
  public static long hashId(long value) {
    long hash = ((value + 1) * 0x9E3779B97F4A7C15L) & Long.MAX_VALUE;
    hash = ((hash ^ (hash >>> 31)) * 0xBF58476D1CE4E5B9L) & Long.MAX_VALUE;
    return hash ^ (hash >>> 29);
  }

  private int[] shuffleVehiclesOfWriter(int writer) {
    List<Integer> vehicles =
        IntStream.range(0, getCount())
            .filter(vehicle -> getTenant(vehicle) % vehiclesByWriter.length == writer)
            .boxed()
            .collect(Collectors.toList());
    Collections.shuffle(vehicles, new SplittableRandom(writer));
    return vehicles.stream().mapToInt(Integer::intValue).toArray();
  }
}
