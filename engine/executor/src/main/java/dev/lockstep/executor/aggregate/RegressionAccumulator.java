package dev.lockstep.executor.aggregate;

import static dev.lockstep.executor.expression.UnsupportedPlanException.checkSupported;

import dev.lockstep.scan.vector.Vector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Covariance, correlation and regression, by the Youngs-Cramer update, which PostgreSQL also uses.
 */
final class RegressionAccumulator implements Accumulator {
  /** A sum of squared deviations below this share of the squared mean can be rounding error. */
  private static final double MIN_RELATIVE_VARIANCE = 1e-24;

  private final String function;
  private final List<Moments> moments = new ArrayList<>();

  /** The sums of one group. The last three are of products of deviations from the means. */
  private static final class Moments {
    double count;
    double sumX;
    double sumY;
    double sumXx;
    double sumYy;
    double sumXy;

    void addPair(double x, double y) {
      count++;
      sumX += x;
      sumY += y;
      if (count > 1) {
        addDeviations(x * count - sumX, y * count - sumY, 1 / (count * (count - 1)));
      }
    }

    void addMoments(Moments other) {
      if (count > 0 && other.count > 0) {
        addDeviations(
            sumX / count - other.sumX / other.count,
            sumY / count - other.sumY / other.count,
            count * other.count / (count + other.count));
      }
      count += other.count;
      sumX += other.sumX;
      sumY += other.sumY;
      sumXx += other.sumXx;
      sumYy += other.sumYy;
      sumXy += other.sumXy;
    }

    private void addDeviations(double x, double y, double weight) {
      sumXx += x * x * weight;
      sumYy += y * y * weight;
      sumXy += x * y * weight;
    }

    boolean isSignificant(double squaredDeviations, double sum) {
      return squaredDeviations == 0
          || squaredDeviations > MIN_RELATIVE_VARIANCE * sum * sum / count;
    }
  }

  RegressionAccumulator(String function) {
    this.function = function;
  }

  @Override
  public void ensureGroups(int groupCount) {
    while (moments.size() < groupCount) {
      moments.add(new Moments());
    }
  }

  @Override
  public void addRows(List<Vector> inputs, int[] groups, int start, int end) {
    Vector dependent = inputs.get(0);
    Vector independent = inputs.get(1);
    for (int i = start; i < end; i++) {
      if (!dependent.isNull(i) && !independent.isNull(i)) {
        moments
            .get(groups[i])
            .addPair(
                checkMagnitude(independent.getDoubles()[i]),
                checkMagnitude(dependent.getDoubles()[i]));
      }
    }
  }

  /** Within these bounds, no fourth power overflows or underflows. */
  private static double checkMagnitude(double value) {
    checkSupported(
        value == 0 || (Math.abs(value) > 1e-50 && Math.abs(value) < 1e50),
        "regression of extreme values");
    return value;
  }

  @Override
  public void addGroups(Accumulator other, int[] sources, int[] targets, int groupCount) {
    for (int index = 0; index < groupCount; index++) {
      int group = sources[index];
      moments.get(targets[index]).addMoments(((RegressionAccumulator) other).moments.get(group));
    }
  }

  @Override
  public @Nullable Object getResult(int group) {
    Moments sums = moments.get(group);
    if (sums.count == 0) {
      return null;
    }
    checkSupported(
        sums.isSignificant(sums.sumXx, sums.sumX) && sums.isSignificant(sums.sumYy, sums.sumY),
        "regression of nearly constant values");
    return switch (function) {
      case "regr_avgx" -> sums.sumX / sums.count;
      case "regr_avgy" -> sums.sumY / sums.count;
      case "regr_sxx" -> sums.sumXx;
      case "regr_syy" -> sums.sumYy;
      case "regr_sxy" -> sums.sumXy;
      case "covar_pop" -> sums.sumXy / sums.count;
      case "covar_samp" -> sums.count < 2 ? null : sums.sumXy / (sums.count - 1);
      case "corr" -> sums.sumXy / Math.sqrt(sums.sumXx * sums.sumYy);
      case "regr_slope" -> sums.sumXy / sums.sumXx;
      case "regr_intercept" ->
          sums.sumXx == 0 ? null : (sums.sumY - sums.sumX * sums.sumXy / sums.sumXx) / sums.count;
      default ->
          sums.sumXx == 0
              ? null
              : sums.sumYy == 0 ? 1.0 : sums.sumXy * sums.sumXy / (sums.sumXx * sums.sumYy);
    };
  }
}
